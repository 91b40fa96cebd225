package dev.convoy.protocol.merge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.SourceObject;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.FieldPath;
import dev.convoy.model.merge.Lifetime;
import dev.convoy.model.merge.Versioning;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins two records of one id. The result is that of applying the operations of both in origin
 * order, so the join is commutative, associative and idempotent. A record whose replayed source was
 * replaced keeps that source in its {@link Lifetime}, because a later record can delete the
 * replacing version. An id that has writes with and without an external version is the exception to
 * associativity: a voided put cannot give back the unversioned values that it replaced in its own
 * log.
 */
final class RecordJoin {
  private RecordJoin() {}

  static DocumentRecord joinRecords(DocumentRecord own, DocumentRecord offered) {
    DocumentRecord resolved = resolveRemoval(offered, own);
    DocumentRecord first = voidRepeatedPut(own, resolved);
    DocumentRecord second = voidRepeatedPut(resolved, own);
    return joinAccepted(voidStaleVersion(first, second), voidStaleVersion(second, first));
  }

  /** Joins a delete whose version is unknown, and which therefore voids no later operation. */
  static DocumentRecord applyDelete(DocumentRecord record, DocumentOrigins delete) {
    return joinAccepted(record, record.withOrigins(delete));
  }

  private static DocumentRecord joinAccepted(DocumentRecord own, DocumentRecord offered) {
    DocumentRecord first = undoRevival(own, offered);
    DocumentRecord second = undoRevival(offered, own);
    DocumentRecord joined = joinOperations(applyReplay(first, second), applyReplay(second, first));
    return keepReplayedSource(joined, List.of(own, offered));
  }

  /**
   * Returns {@code joined} with the source of its replay, if that has had no effect and differs.
   */
  private static DocumentRecord keepReplayedSource(
      DocumentRecord joined, List<DocumentRecord> sides) {
    Origin replay = joined.origins().lifetime().replay();
    if (replay.equals(Origin.NONE) || !joined.isLive() || joined.origins().isRevived()) {
      return joined;
    }
    List<DocumentRecord> replayed =
        sides.stream().filter(side -> side.origins().lifetime().replay().equals(replay)).toList();
    return Stream.concat(
            replayed.stream().map(side -> side.origins().lifetime().replayedSource()),
            replayed.stream().map(DocumentRecord::source))
        .filter(source -> !source.isEmpty())
        .findFirst()
        .filter(source -> !source.equals(joined.source()))
        .map(joined::withReplayedSource)
        .orElse(joined);
  }

  /**
   * Moves the put of {@code side} back to the first one of its version, if {@code other} has a
   * write without a version between them. That write raised the version, so the repetition is
   * refused.
   */
  private static DocumentRecord voidRepeatedPut(DocumentRecord side, DocumentRecord other) {
    DocumentOrigins origins = side.origins();
    ExternalVersion version = origins.findExternalVersion();
    Origin firstPut = version == null ? Origin.NONE : origins.findFirstPut(version);
    DocumentOrigins written = other.origins();
    boolean wasChanged =
        !firstPut.equals(Origin.NONE)
            && Stream.concat(
                    Stream.of(
                        written.findExternalVersion() == null
                            ? written.base()
                            : written.getUnversionedDelete()),
                    written.fields().values().stream())
                .anyMatch(write -> write.isAfter(firstPut) && origins.base().isAfter(write));
    return wasChanged
        ? side.withOrigins(
            new DocumentOrigins(
                firstPut,
                true,
                origins.lastDelete(),
                origins.fields(),
                origins.event(),
                origins.lifetime(),
                new Versioning(version, origins.getUnversionedDelete())))
        : side;
  }

  /**
   * Returns {@code side} without its last put or delete, if its leader would have refused that
   * external version had it known {@code other}. The version of the result stays.
   */
  private static DocumentRecord voidStaleVersion(DocumentRecord side, DocumentRecord other) {
    DocumentOrigins origins = side.origins();
    ExternalVersion version = origins.findExternalVersion();
    if (version == null
        || !origins.base().isAfter(other.origins().base())
        || acceptsAt(other, origins, version)) {
      return side;
    }
    Origin delete = origins.getUnversionedDelete();
    return keepUpdates(
        side,
        new DocumentOrigins(
            delete,
            false,
            origins.lastDelete().isAfter(other.origins().base()) ? delete : origins.lastDelete(),
            origins.fields(),
            EventVersion.NONE,
            origins.lifetime(),
            new Versioning(null, delete)));
  }

  /**
   * Returns whether {@code record} accepts the base of {@code later}. Its updates after that base
   * had not raised its version yet, whereas an earlier update or unversioned delete had.
   */
  private static boolean acceptsAt(
      DocumentRecord record, DocumentOrigins later, ExternalVersion version) {
    DocumentOrigins origins = record.origins();
    Collection<Origin> updates = origins.fields().values();
    ExternalVersion base = origins.findExternalVersion();
    // A base without an external version leaves only the record's, which later updates can raise.
    boolean usesRecordVersion =
        (base == null && !origins.base().equals(Origin.NONE))
            || updates.stream().noneMatch(update -> update.isAfter(later.base()));
    if (usesRecordVersion && !record.accepts(version)) {
      return false;
    }
    boolean wasChanged =
        later.getUnversionedDelete().isAfter(origins.base())
            || updates.stream().anyMatch(later.base()::isAfter);
    return base == null || version.replaces(base.value() + (origins.isPut() && wasChanged ? 1 : 0));
  }

  /**
   * Returns the least version that {@code side} leaves in {@code joined}. A write without a version
   * adds 1 to that of the document, also if its leader had not seen the document.
   */
  private static long computeMinVersion(DocumentRecord side, DocumentOrigins joined) {
    ExternalVersion version = side.origins().findExternalVersion();
    boolean isChanged = joined.findExternalVersion() == null || !joined.fields().isEmpty();
    return version != null && side.origins().isPut() && isChanged
        ? Math.max(side.version(), version.value() + 1)
        : side.version();
  }

  /** Returns {@code side} with {@code origins}, and only the values that its updates have set. */
  private static DocumentRecord keepUpdates(DocumentRecord side, DocumentOrigins origins) {
    return applyUpdates(side, origins, new SourceObject());
  }

  /** Returns {@code side} with {@code origins}, and {@code base} after the updates of those. */
  private static DocumentRecord applyUpdates(
      DocumentRecord side, DocumentOrigins origins, SourceObject base) {
    if (!origins.fields().isEmpty()) {
      SourceObject source = parseSource(side);
      origins.fields().keySet().forEach(path -> copyValue(source, path, base));
    }
    return new DocumentRecord(
            side.id(), origins, side.version(), ByteString.copyFrom(base.toBytes()))
        .withOrigins(origins);
  }

  /**
   * A removed duplicate that arrives with its source is stored, unless this log has had it. This
   * leader then decides on its removal, and can undo that from its own history.
   */
  private static DocumentRecord resolveRemoval(DocumentRecord offered, DocumentRecord own) {
    DocumentOrigins origins = offered.origins();
    boolean isStored =
        origins.isRemoved()
            && !offered.source().isEmpty()
            && origins.base().isAfter(own.origins().base());
    return offered.withOrigins(isStored ? origins.undoRemoval() : origins);
  }

  /**
   * Turns the replay of {@code side} into a put if, by {@code other}, the id had no document at
   * that time. A removal that was decided without the replay is undone too, and is then decided
   * again.
   */
  private static DocumentRecord applyReplay(DocumentRecord side, DocumentRecord other) {
    DocumentOrigins origins = side.origins();
    Origin replay = origins.lifetime().replay();
    DocumentOrigins tombstone = other.origins();
    boolean wasAbsent =
        origins.isLive()
            && !tombstone.isPut()
            && hasLaterBase(tombstone, origins)
            && replay.isAfter(tombstone.base())
            && replay.isAfter(tombstone.lifetime().replay())
            && Stream.concat(
                    origins.fields().values().stream(), tombstone.fields().values().stream())
                .noneMatch(update -> update.isAfter(tombstone.base()) && replay.isAfter(update));
    if (!wasAbsent) {
      return side;
    }
    var fields = new LinkedHashMap<>(origins.fields());
    fields.values().removeIf(replay::isAfter);
    var revived =
        new DocumentOrigins(
            replay,
            true,
            origins.lastDelete(),
            fields,
            origins.event().withOrigin(replay),
            origins.lifetime().withCreate(origins.getCreateOrigin()));
    ByteString replayedSource = origins.lifetime().replayedSource();
    if (replayedSource.isEmpty()) {
      return side.withOrigins(revived);
    }
    // Without later updates, the source keeps its bytes.
    return fields.isEmpty()
        ? new DocumentRecord(side.id(), revived, side.version(), replayedSource)
        : applyUpdates(side, revived, SourceObject.parse(replayedSource.toByteArray()));
  }

  /**
   * Turns the put of {@code side} back into a replay if, by {@code other}, a client wrote the id
   * between its delete and that replay. A replay that undid a removal stays a put, because the
   * origin of the removed version is no longer known.
   */
  private static DocumentRecord undoRevival(DocumentRecord side, DocumentRecord other) {
    DocumentOrigins origins = side.origins();
    Origin delete = origins.lastDelete();
    if (!origins.isPut() || !origins.isRevived() || !delete.isAfter(origins.lifetime().create())) {
      return side;
    }
    DocumentOrigins written = other.origins();
    boolean wasPresent =
        Stream.concat(
                written.isPut() && !written.isRevived()
                    ? Stream.of(written.base())
                    : Stream.empty(),
                written.fields().values().stream())
            .anyMatch(write -> write.isAfter(delete) && origins.base().isAfter(write));
    if (!wasPresent) {
      return side;
    }
    return keepUpdates(
        side,
        new DocumentOrigins(
            delete,
            false,
            delete,
            origins.fields(),
            origins.event().withOrigin(delete),
            origins.lifetime()));
  }

  private static DocumentRecord joinOperations(DocumentRecord own, DocumentRecord offered) {
    DocumentRecord base = hasLaterBase(offered.origins(), own.origins()) ? offered : own;
    Origin baseOrigin = base.origins().base();
    var updates = new TreeMap<Origin, Set<FieldPath>>();
    for (DocumentRecord side : List.of(own, offered)) {
      for (var field : side.origins().fields().entrySet()) {
        if (field.getValue().isAfter(baseOrigin)) {
          updates.computeIfAbsent(field.getValue(), _ -> new LinkedHashSet<>()).add(field.getKey());
        }
      }
    }
    EventVersion ownEvent = own.origins().event();
    EventVersion offeredEvent = offered.origins().event();
    var origins =
        new DocumentOrigins(
            baseOrigin,
            base.origins().isPut(),
            Origin.max(own.origins().lastDelete(), offered.origins().lastDelete()),
            Map.of(),
            offeredEvent.origin().isAfter(ownEvent.origin()) ? offeredEvent : ownEvent,
            Lifetime.NONE);
    for (var update : updates.entrySet()) {
      origins = origins.applyUpdate(update.getKey(), update.getValue());
    }
    origins = origins.withLifetime(joinLifetimes(own.origins(), offered.origins(), origins));
    if (own.origins().versioning() != null || offered.origins().versioning() != null) {
      origins =
          origins.withVersioning(
              new Versioning(
                  base.origins().findExternalVersion(),
                  Origin.max(
                      own.origins().getUnversionedDelete(),
                      offered.origins().getUnversionedDelete()),
                  findFirstPut(base.origins(), List.of(own, offered))));
    }
    long version = Math.max(computeMinVersion(own, origins), computeMinVersion(offered, origins));
    return new DocumentRecord(
        own.id(), origins, version, buildSource(origins, base, List.of(own, offered)));
  }

  /** Returns the earliest put in {@code sides} whose version {@code base} repeats, or none. */
  private static Origin findFirstPut(DocumentOrigins base, List<DocumentRecord> sides) {
    ExternalVersion version = base.findExternalVersion();
    return version == null || !base.isPut()
        ? Origin.NONE
        : sides.stream()
            .map(side -> side.origins().findFirstPut(version))
            .filter(put -> !put.equals(Origin.NONE) && base.base().isAfter(put))
            .min(Comparator.naturalOrder())
            .orElse(Origin.NONE);
  }

  private static Lifetime joinLifetimes(
      DocumentOrigins own, DocumentOrigins offered, DocumentOrigins joined) {
    boolean isCreateRecorded =
        Stream.of(own, offered)
            .anyMatch(
                side ->
                    side.event().equals(joined.event())
                        && !side.lifetime().create().equals(Origin.NONE));
    // An unknown first delete is none, which precedes every known one.
    Origin firstDelete =
        Stream.of(own, offered)
            .filter(side -> !side.lastDelete().equals(Origin.NONE))
            .map(side -> side.lifetime().firstDelete())
            .min(Comparator.naturalOrder())
            .orElse(Origin.NONE);
    Origin replay = Origin.max(own.lifetime().replay(), offered.lifetime().replay());
    Lifetime removal =
        Stream.of(own, offered)
            .filter(
                side -> joined.isRemoved() && side.isRemoved() && side.base().equals(joined.base()))
            .map(DocumentOrigins::lifetime)
            .max(
                Comparator.comparingLong(Lifetime::survivorUuid)
                    .thenComparing(Lifetime::survivorOrigin, CatalogMarks.ORIGIN_ORDER))
            .orElse(Lifetime.NONE);
    return new Lifetime(
        isCreateRecorded
            ? Origin.max(own.getCreateOrigin(), offered.getCreateOrigin())
            : Origin.NONE,
        firstDelete,
        joined.base().isAfter(replay) ? Origin.NONE : replay,
        removal.survivorUuid(),
        removal.survivorOrigin(),
        ByteString.EMPTY);
  }

  /**
   * Returns the conflict for the versions that {@code side} has and {@code joined} lacks, or null.
   * A version is no conflict if the other side had seen it, or a delete follows it. One with an
   * external version conflicts only with a put that has none.
   */
  static @Nullable Conflict findConflict(
      ShardId shardId, DocumentRecord side, DocumentRecord joined, HighWaterMarks otherMarks) {
    DocumentOrigins result = joined.origins();
    DocumentRecord undeleted = joinOperations(undoRevival(side, joined), createLastDelete(joined));
    DocumentOrigins origins = undeleted.origins();
    var fields = new LinkedHashMap<>(origins.fields());
    fields
        .entrySet()
        .removeIf(
            field ->
                result.fields().entrySet().contains(field) || otherMarks.covers(field.getValue()));
    boolean losesBase =
        origins.isPut()
            && !otherMarks.covers(origins.base())
            && (origins.base().equals(result.base())
                ? losesPutValue(undeleted, result)
                : origins.findExternalVersion() == null
                    || (result.isPut() && result.findExternalVersion() == null));
    if (!losesBase && fields.isEmpty()) {
      return null;
    }
    var displaced =
        new DocumentOrigins(
            losesBase ? origins.base() : Origin.NONE,
            losesBase,
            Origin.NONE,
            fields,
            EventVersion.NONE,
            Lifetime.NONE);
    return Conflict.create(shardId, undeleted, displaced, "a later leader wrote the document");
  }

  /** Returns {@code record} without what precedes the last delete of {@code other}. */
  static DocumentRecord applyLastDelete(DocumentRecord record, DocumentRecord other) {
    return applyDelete(record, createLastDelete(other).origins());
  }

  private static DocumentRecord createLastDelete(DocumentRecord record) {
    return record.withOrigins(DocumentOrigins.NONE.applyDelete(record.origins().lastDelete()));
  }

  /** The removal of a duplicate keeps the put's origin, and orders directly after it. */
  private static boolean hasLaterBase(DocumentOrigins first, DocumentOrigins second) {
    return first.base().equals(second.base())
        ? second.isPut() && !first.isPut()
        : first.base().isAfter(second.base());
  }

  /** Returns whether an update of the other side replaces a value that {@code side}'s base put. */
  private static boolean losesPutValue(DocumentRecord side, DocumentOrigins result) {
    List<FieldPath> paths =
        result.fields().keySet().stream()
            .filter(path -> !side.origins().fields().containsKey(path))
            .toList();
    if (paths.isEmpty()) {
      return false;
    }
    SourceObject source = parseSource(side);
    return paths.stream().anyMatch(path -> replacesValue(source, path));
  }

  private static boolean replacesValue(SourceObject source, FieldPath path) {
    SourceObject object = source;
    for (String name : path.names()) {
      SourceObject child = object.findObject(name);
      if (child == null) {
        return object.getMemberNames().contains(name);
      }
      object = child;
    }
    return !path.isEmptyObject();
  }

  private static ByteString buildSource(
      DocumentOrigins origins, DocumentRecord base, List<DocumentRecord> sides) {
    for (DocumentRecord side : sides) {
      DocumentOrigins candidate = side.origins();
      if (!hasLaterBase(origins, candidate) && candidate.fields().equals(origins.fields())) {
        return side.source();
      }
    }
    SourceObject result = parseSource(base);
    List<SourceObject> sources = sides.stream().map(RecordJoin::parseSource).toList();
    for (var field : origins.fields().entrySet()) {
      int side = sides.getFirst().origins().fields().entrySet().contains(field) ? 0 : 1;
      copyValue(sources.get(side), field.getKey(), result);
    }
    return ByteString.copyFrom(result.toBytes());
  }

  private static void copyValue(SourceObject source, FieldPath path, SourceObject target) {
    if (path.names().isEmpty()) {
      return;
    }
    byte[] emptyObject = {'{', '}'};
    if (path.isEmptyObject()) {
      var patch = new SourceObject();
      patch.putValue(path.names(), emptyObject);
      target.mergeFrom(patch);
    } else {
      // An object here consists of later updates, which follow with paths of their own.
      byte[] value = requireNonNull(source.findValue(path.names()));
      target.putValue(path.names(), value[0] == '{' ? emptyObject : value);
    }
  }

  private static SourceObject parseSource(DocumentRecord record) {
    return record.isLive() ? SourceObject.parse(record.source().toByteArray()) : new SourceObject();
  }
}
