package dev.convoy.protocol.merge;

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
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins two records of one id. The result is that of applying the operations of both in origin
 * order, so the join is commutative, associative and idempotent. A record whose replayed source was
 * replaced keeps that source in its {@link Lifetime}, because a later record can delete the
 * replacing version. {@link VersionJoin} first removes the operations whose external version is
 * refused.
 */
final class RecordJoin {
  private RecordJoin() {}

  static DocumentRecord joinRecords(DocumentRecord own, DocumentRecord offered) {
    return joinAccepted(own, resolveRemoval(offered, own));
  }

  /** Joins a delete whose version is unknown. */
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

  /** Returns {@code side} with {@code origins}, and only the values that its updates have set. */
  private static DocumentRecord keepUpdates(DocumentRecord side, DocumentOrigins origins) {
    return applyUpdates(side, origins, new SourceObject());
  }

  /** Returns {@code side} with {@code origins}, and {@code base} after the updates of those. */
  private static DocumentRecord applyUpdates(
      DocumentRecord side, DocumentOrigins origins, SourceObject base) {
    if (!origins.fields().isEmpty()) {
      SourceObject source = parseSource(side);
      origins.fields().keySet().forEach(path -> path.copyValue(source, base));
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
    long version = Math.max(own.version(), offered.version());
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

  /** Returns the conflicts of {@code side}, and of the values that a refusal restores in it. */
  static List<Conflict> listConflicts(
      ShardId shardId, DocumentRecord side, DocumentRecord joined, HighWaterMarks otherMarks) {
    return Stream.concat(
            Stream.of(side), Stream.ofNullable(VersionJoin.findRestoredVersion(side, joined)))
        .flatMap(version -> Stream.ofNullable(findConflict(shardId, version, joined, otherMarks)))
        .toList();
  }

  /**
   * Returns the conflict for the versions that {@code side} has and {@code joined} lacks, or null.
   * A version is no conflict if the other side had seen it, if a delete follows it, or if external
   * versions order it behind another.
   */
  static @Nullable Conflict findConflict(
      ShardId shardId, DocumentRecord side, DocumentRecord joined, HighWaterMarks otherMarks) {
    DocumentOrigins result = joined.origins();
    DocumentRecord undeleted = joinOperations(undoRevival(side, joined), createLastDelete(joined));
    DocumentOrigins origins = undeleted.origins();
    Set<List<String>> replacedValues = listReplacedValues(undeleted, result);
    var fields = new LinkedHashMap<>(origins.fields());
    fields
        .entrySet()
        .removeIf(
            field ->
                otherMarks.covers(field.getValue())
                    || (result.fields().entrySet().contains(field)
                        && !replacedValues.contains(field.getKey().names())));
    ExternalVersion version = origins.findExternalVersion();
    boolean losesBase =
        origins.isPut()
            && !otherMarks.covers(origins.base())
            && (origins.base().equals(result.base())
                ? !replacedValues.isEmpty()
                : version == null
                    || !VersionJoin.isOrderedByVersion(origins.base(), version, joined));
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

  /**
   * Returns the entry for a document of which a delete has left only the fields of later updates,
   * or null. It has none of the deleted values.
   */
  static @Nullable Conflict findFragment(
      ShardId shardId, List<DocumentRecord> sides, DocumentRecord joined) {
    DocumentOrigins result = joined.origins();
    boolean losesFields =
        joined.isLive()
            && !result.isPut()
            && sides.stream()
                .anyMatch(
                    side ->
                        side.origins().isPut()
                            && result.base().isAfter(side.origins().base())
                            && side.origins().fields().values().stream()
                                .anyMatch(update -> update.isAfter(result.base())));
    return losesFields
        ? Conflict.create(
            shardId,
            joined,
            result,
            "stored with only its updated fields: an earlier leader had deleted the document")
        : null;
  }

  /** Returns whether a delete has removed a put of {@code side} that its own cluster lacked. */
  static boolean isDeletedUnseen(
      DocumentRecord side, DocumentRecord joined, HighWaterMarks otherMarks) {
    return side.isLive()
        && !otherMarks.covers(side.origins().base())
        && joined.origins().lastDelete().isAfter(side.origins().base())
        && !applyLastDelete(side, joined).isLive();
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

  /**
   * Returns the names of the values of {@code side} that an update of another path replaces, either
   * at that path or by an object above it.
   */
  private static Set<List<String>> listReplacedValues(DocumentRecord side, DocumentOrigins result) {
    List<FieldPath> paths =
        result.fields().keySet().stream()
            .filter(path -> !side.origins().fields().containsKey(path))
            .toList();
    if (paths.isEmpty()) {
      return Set.of();
    }
    SourceObject source = parseSource(side);
    return paths.stream()
        .flatMap(path -> Stream.ofNullable(findReplacedValue(source, path)))
        .collect(Collectors.toSet());
  }

  /** Returns the names of the value in {@code source} that an update of {@code path} replaces. */
  static @Nullable List<String> findReplacedValue(SourceObject source, FieldPath path) {
    SourceObject object = source;
    List<String> names = path.names();
    for (int depth = 0; depth < names.size(); depth++) {
      SourceObject child = object.findObject(names.get(depth));
      if (child == null) {
        return object.getMemberNames().contains(names.get(depth))
            ? names.subList(0, depth + 1)
            : null;
      }
      object = child;
    }
    return path.isEmptyObject() ? null : names;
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
      field.getKey().copyValue(sources.get(side), result);
    }
    return ByteString.copyFrom(result.toBytes());
  }

  private static SourceObject parseSource(DocumentRecord record) {
    return record.isLive() ? SourceObject.parse(record.source().toByteArray()) : new SourceObject();
  }
}
