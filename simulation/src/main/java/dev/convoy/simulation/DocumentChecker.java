package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Json;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.merge.Conflict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Compares the final documents with a sequential model: every operation that survives, applied in
 * origin order. It uses no code of the merge. It also stands in for the conflict stream.
 */
final class DocumentChecker {
  static final String MAPPING_VIOLATION = "the document violates the mapping";

  final Set<Conflict> conflicts = new LinkedHashSet<>();
  final CompactedRemovals compactedRemovals = new CompactedRemovals();

  private final Map<String, Map<History, ShardId>> streamRecordsById = new HashMap<>();
  private final Set<String> rejectedIds = new HashSet<>();
  private final Map<String, List<Write>> writesById = new LinkedHashMap<>();

  /** By the id and new origin of a reordered write, the incarnations whose writes it stands for. */
  private final Map<Map.Entry<String, Origin>, List<Long>> reorderedIncarnations = new HashMap<>();

  private int writeCount;

  /**
   * A client's operation.
   *
   * @param content its flat source or partial document
   * @param isReplay whether it is a create that got 409 while a tail was outstanding
   */
  record Operation(
      WriteItem.Type type,
      String id,
      Origin origin,
      JsonNode content,
      boolean precedesJoin,
      boolean isReplay,
      VersionModel.Acknowledgement acknowledgement) {
    Operation(
        WriteItem.Type type,
        String id,
        Origin origin,
        JsonNode content,
        boolean precedesJoin,
        boolean isReplay) {
      this(type, id, origin, content, precedesJoin, isReplay, VersionModel.Acknowledgement.NONE);
    }

    @Nullable ExternalVersion externalVersion() {
      return acknowledgement.external();
    }
  }

  /**
   * {@code log} ends with the operation's record. {@code generation} is a backing index's entry at
   * that time, and {@code number} orders the writes in real time.
   */
  record Write(
      ShardId shardId, IndexInfo generation, History log, Operation operation, int number) {
    /** Returns whether this is a put or update without an external version. */
    boolean hasUnversionedValues() {
      return !isDelete() && operation.externalVersion() == null;
    }

    boolean isDelete() {
      return operation.type == WriteItem.Type.DELETE;
    }

    Write withBranch(IndexOrigin start) {
      var origin =
          new Origin(
              new Branch(start.getEpoch(), start.getIncarnation()), operation.origin.seqNo());
      var moved =
          new Operation(
              operation.type,
              operation.id,
              origin,
              operation.content,
              operation.precedesJoin,
              operation.isReplay,
              operation.acknowledgement);
      return new Write(shardId, generation, log, moved, number);
    }

    @Override
    public String toString() {
      return "%d: %s %s %s in %s at %s"
          .formatted(
              number,
              operation.isReplay ? "replayed CREATE" : operation.type,
              operation.content,
              operation.acknowledgement,
              shardId,
              log);
    }
  }

  /**
   * The document of an id, if any. In a stream, {@code creates} are its first one and the retries.
   */
  private record Outcome(List<ObjectNode> documents, List<Write> creates, VersionModel versions) {
    static final Outcome ABSENT = new Outcome(List.of(), List.of());

    Outcome(List<ObjectNode> documents, List<Write> creates) {
      this(documents, creates, VersionModel.EMPTY);
    }
  }

  void recordLogged(ShardId shardId, IndexInfo index, History log, List<Operation> operations) {
    if (!index.getStream().isEmpty()) {
      log.changes
          .keySet()
          .forEach(
              id ->
                  streamRecordsById
                      .computeIfAbsent(id, _ -> new LinkedHashMap<>(2))
                      .put(log, shardId));
      log.changes.values().stream()
          .filter(change -> change.origins().isRemoved())
          .flatMap(change -> writesById.getOrDefault(change.id(), List.of()).stream())
          .filter(write -> write.shardId.equals(shardId) && log.containsWrites(write.log))
          .forEach(
              write ->
                  compactedRemovals.recordRemoval(shardId, write.operation.id, write.log, log));
    }
    for (Operation operation : operations) {
      writesById
          .computeIfAbsent(operation.id, _ -> new ArrayList<>())
          .add(
              new Write(
                  shardId,
                  index.getStream().isEmpty() ? IndexInfo.getDefaultInstance() : index,
                  log,
                  operation,
                  writeCount++));
    }
  }

  void recordReorder(String id, Origin newOrigin, List<Long> incarnations) {
    reorderedIncarnations.put(Map.entry(id, newOrigin), incarnations);
  }

  void recordConflict(Conflict conflict) {
    conflicts.add(conflict);
    if (conflict.reason().equals(MAPPING_VIOLATION)) {
      rejectedIds.add(conflict.documentId());
    }
  }

  boolean hasCommittedDelete(World world, String id, Origin origin) {
    return writesById.getOrDefault(id, List.of()).stream()
        .anyMatch(
            write ->
                write.isDelete()
                    && write.operation.origin.equals(origin)
                    && world.histories.isCommitted(write.shardId, write.log));
  }

  /** Requires a duplicate's counterpart in another generation to be in two regions. */
  void checkRemoval(ShardId shardId, String id) {
    List<String> regions =
        requireNonNull(streamRecordsById.get(id)).entrySet().stream()
            .filter(record -> !record.getValue().equals(shardId))
            .flatMap(record -> record.getKey().committedRegions.stream())
            .distinct()
            .toList();
    Invariant.ACKNOWLEDGED_WRITES_SURVIVE.check(
        regions.size() > 1,
        () ->
            "%s removes id %s, whose other copies are only in %s".formatted(shardId, id, regions));
  }

  /** Requires a record for each id of {@code write}, which the marks of {@code contents} cover. */
  void checkHoldsRecords(Invariant invariant, Object holder, History contents, History write) {
    write.changes.forEach(
        (id, record) ->
            invariant.check(
                !record.isLive()
                    || rejectedIds.contains(id)
                    || !contents.findRecord(id).origins().equals(DocumentOrigins.NONE)
                    || isDeletedBeforeJoin(id, contents, write),
                () -> "the marks of %s cover %s, but it lacks id %s".formatted(holder, write, id)));
  }

  /** A leader stores no tombstone of a joiner, so an id that the joiner deleted has no record. */
  private boolean isDeletedBeforeJoin(String id, History contents, History put) {
    return writesById.getOrDefault(id, List.of()).stream()
        .anyMatch(
            write ->
                write.isDelete()
                    && write.operation.precedesJoin
                    && contents.containsWrites(write.log)
                    && write.log.listRecordsFrom(0).contains(put));
  }

  /** Call it once all copies are equal. {@code contents} returns a shard of {@code state}. */
  void checkDocuments(World world, ClusterState state, Function<ShardId, History> contents) {
    world.conditions.checkVersions();
    writesById.forEach(
        (id, logged) -> {
          Map<String, List<Write>> writesByTarget = new TreeMap<>();
          for (Write write : logged) {
            IndexInfo index = findVisibleIndex(state, write.shardId);
            if (index != null && world.histories.isCommitted(write.shardId, write.log)) {
              writesByTarget
                  .computeIfAbsent(ClusterState.getAccessName(index), _ -> new ArrayList<>())
                  .add(write);
            }
          }
          // Origin order is not the rule for a follower's writes. LocalDataChecker has theirs.
          boolean wasLocal =
              logged.stream()
                  .anyMatch(
                      write -> world.catalogs.localIndices.contains(write.shardId.indexUuid()));
          if (!rejectedIds.contains(id) && !wasLocal) {
            writesByTarget
                .values()
                .forEach(writes -> checkId(world, state, contents, id, orderWrites(state, writes)));
          }
        });
  }

  private void checkId(
      World world,
      ClusterState state,
      Function<ShardId, History> contents,
      String id,
      List<Write> writes) {
    List<DocumentRecord> records =
        writes.stream()
            .map(
                write ->
                    new ShardId(
                        requireNonNull(findVisibleIndex(state, write.shardId)).getUuid(),
                        write.shardId.shard()))
            .distinct()
            .map(shardId -> contents.apply(shardId).findRecord(id))
            .toList();
    List<ObjectNode> actual =
        records.stream()
            .filter(DocumentRecord::isLive)
            .map(record -> (ObjectNode) Json.MAPPER.readTree(record.source().toByteArray()))
            .toList();
    // ACKNOWLEDGED_WRITES_SURVIVE requires the marks to cover each write that some disk still
    // holds.
    Predicate<Write> isCovered = write -> contents.apply(write.shardId).containsWrites(write.log);
    // A joiner's tombstone has no effect, unless the joiner's own index becomes the visible one.
    List<Write> joinerWrites =
        writes.stream().filter(write -> write.operation.precedesJoin).toList();
    if (!joinerWrites.isEmpty() && joinerWrites.getLast().isDelete()) {
      isCovered = isCovered.and(write -> !write.operation.precedesJoin);
    }
    // A removed duplicate whose source is erased cannot replace a remaining copy that was lost.
    if (writes.stream()
        .anyMatch(write -> !write.isDelete() && world.exemptions.isDestroyed(write.log))) {
      isCovered = isCovered.and(write -> !compactedRemovals.isErased(write.shardId, id, write.log));
    }
    boolean isVersioned =
        writes.stream().anyMatch(write -> write.operation.externalVersion() != null);
    if (isVersioned) {
      List<Write> covered = writes.stream().filter(isCovered).toList();
      writes.removeIf(write -> covered.stream().anyMatch(later -> isReorderedAs(write, later)));
      isCovered = isCovered.and(write -> !isSupersededAtJoin(write, writes));
    }
    Set<List<ObjectNode>> expected = listOutcomes(writes, isCovered);
    Invariant.DOCUMENTS_ARE_SEQUENTIAL.check(
        expected.contains(actual),
        () -> "id %s has %s, expected one of %s after %s".formatted(id, actual, expected, writes));
    if (isVersioned
        && requireNonNull(writesById.get(id)).stream().noneMatch(Write::hasUnversionedValues)) {
      Invariant.CONFLICTS_ARE_RECORDED.check(
          conflicts.stream()
              .filter(conflict -> conflict.documentId().equals(id))
              .allMatch(
                  conflict -> hasVersionOfUserDelete(conflict, requireNonNull(writesById.get(id)))),
          () ->
              "id %s has a conflict entry, although versions order its puts: %s"
                  .formatted(id, writes));
    }
    if (writes.stream().allMatch(isCovered)) {
      checkConflicts(id, writes);
      if (isVersioned && joinerWrites.isEmpty()) {
        checkVersion(id, writes, records.getFirst());
      }
    }
  }

  /** A lower version would accept a redelivery, and a higher one refuse the next record. */
  private static void checkVersion(String id, List<Write> writes, DocumentRecord record) {
    VersionModel versions = VersionModel.EMPTY;
    for (Write write : writes) {
      versions = versions.addOperation(write.operation);
    }
    long expected = versions.computeCurrentVersion();
    Invariant.DOCUMENTS_ARE_SEQUENTIAL.check(
        record.version() == expected,
        () ->
            "id %s has version %d, expected %d after %s"
                .formatted(id, record.version(), expected, writes));
  }

  /**
   * A reordered write has moved, so it neither refuses a version at its first origin nor repeats
   * its own.
   */
  private boolean isReorderedAs(Write write, Write later) {
    return later.number > write.number
        && reorderedIncarnations
            .getOrDefault(Map.entry(later.operation.id, later.operation.origin), List.of())
            .contains(write.operation.origin.branch().incarnation())
        && later.log.containsWrites(write.log);
  }

  /** No external version orders a put behind a delete without one that has the same version. */
  private static boolean hasVersionOfUserDelete(Conflict conflict, List<Write> writes) {
    return writes.stream()
        .filter(
            put ->
                put.operation.content.equals(Json.MAPPER.readTree(conflict.source().toByteArray())))
        .anyMatch(
            put ->
                writes.stream()
                    .filter(
                        delete -> delete.isDelete() && delete.operation.externalVersion() == null)
                    .anyMatch(
                        delete ->
                            delete.operation.acknowledgement.version()
                                == put.operation.acknowledgement.version()));
  }

  /**
   * A leader stores only a joiner's last document, as a new write. The versions of the joiner's own
   * writes then refuse nothing.
   */
  private static boolean isSupersededAtJoin(Write write, List<Write> writes) {
    return write.operation.precedesJoin
        && writes.stream()
            .filter(other -> other.number > write.number && !other.isDelete())
            .anyMatch(other -> other.operation.precedesJoin || hasValues(other, write));
  }

  /**
   * Returns {@code writes} in origin order. A joiner's last write moves to the join branch of its
   * hidden index if it has an external version, because the leader checks that version at the
   * adoption. Only the writes that precede the join branch can then refuse it.
   */
  static List<Write> orderWrites(ClusterState state, List<Write> writes) {
    var ordered = new ArrayList<>(writes);
    ordered.replaceAll(
        write -> {
          IndexInfo index =
              state
                  .indices()
                  .getOrDefault(write.shardId.indexUuid(), IndexInfo.getDefaultInstance());
          boolean isCheckedAtAdoption =
              write.operation.precedesJoin
                  && write.operation.externalVersion() != null
                  && index.hasJoinBranch()
                  && writes.stream()
                      .noneMatch(
                          later ->
                              later.shardId.equals(write.shardId) && later.number > write.number);
          return isCheckedAtAdoption ? write.withBranch(index.getJoinBranch()) : write;
        });
    // The sort is stable, so the writes of one branch stay in real-time order, after a joiner's.
    // A restored cluster can be promoted to an epoch below that of the log which it extends.
    ordered.sort(
        Comparator.comparing(
                (Write write) ->
                    write.operation.origin.branch().equals(write.log.branch.dropTerm())
                        ? Collections.max(write.log.getLineage().getRecordEnds().getEnds().keySet())
                        : write.operation.origin.branch())
            .thenComparing(write -> !write.generation.getCreatedOutsideCatalog()));
    return ordered;
  }

  private static boolean hasValues(Write later, Write earlier) {
    return earlier.operation.content.properties().stream()
        .allMatch(field -> field.getValue().equals(later.operation.content.get(field.getKey())));
  }

  /**
   * Returns the documents that an id may have. A write that was lost with its disks may still have
   * had an effect, through an interrupted merge.
   */
  static Set<List<ObjectNode>> listOutcomes(List<Write> writes, Predicate<Write> isCovered) {
    Set<Outcome> outcomes = Set.of(Outcome.ABSENT);
    boolean isVersioned =
        writes.stream().anyMatch(write -> write.operation.externalVersion() != null);
    for (Write write : writes) {
      Set<Outcome> next = new HashSet<>();
      outcomes.forEach(
          outcome ->
              next.add(
                  isVersioned ? applyCheckedWrite(outcome, write) : applyWrite(outcome, write)));
      if (!isCovered.test(write)) {
        next.addAll(outcomes);
      }
      outcomes = next;
    }
    return outcomes.stream().map(Outcome::documents).collect(Collectors.toSet());
  }

  private static Outcome applyCheckedWrite(Outcome outcome, Write write) {
    Outcome next = outcome.versions.refuses(write.operation) ? outcome : applyWrite(outcome, write);
    return new Outcome(
        next.documents, next.creates, outcome.versions.addOperation(write.operation));
  }

  /** The model of docs/tail-recovery.md. */
  private static Outcome applyWrite(Outcome outcome, Write write) {
    boolean isEvent = !write.generation.getStream().isEmpty();
    if (write.isDelete()) {
      return !isEvent || outcome.creates.stream().anyMatch(create -> deletesCopy(write, create))
          ? keepLaterCreates(outcome, write)
          : outcome;
    }
    if (write.operation.isReplay && !outcome.documents.isEmpty()) {
      return outcome;
    }
    ObjectNode result = Json.MAPPER.createObjectNode();
    if (write.operation.type == WriteItem.Type.UPDATE) {
      outcome.documents.forEach(result::setAll);
    }
    return new Outcome(
        List.of(result.setAll((ObjectNode) write.operation.content)),
        isEvent ? Stream.concat(outcome.creates.stream(), Stream.of(write)).toList() : List.of());
  }

  /**
   * A delete names one backing index, and deletes the event if that index has one of its copies.
   */
  private static boolean deletesCopy(Write delete, Write create) {
    return create.shardId.indexUuid() == delete.shardId.indexUuid();
  }

  /** A node can learn an incarnation late, so inside an epoch real time orders different shards. */
  private static Outcome keepLaterCreates(Outcome outcome, Write delete) {
    List<Write> later =
        outcome.creates.stream()
            .filter(create -> !deletesCopy(delete, create))
            .filter(create -> create.log.branch.epoch() == delete.log.branch.epoch())
            .filter(create -> create.number > delete.number)
            .filter(create -> !wasAdoptedBefore(create, delete.generation))
            .toList();
    return later.isEmpty() ? Outcome.ABSENT : new Outcome(outcome.documents, later);
  }

  /**
   * A joiner's event counts as written at its adoption, however late it is imported. It therefore
   * precedes every write to a generation that was created after the adoption.
   */
  private static boolean wasAdoptedBefore(Write create, IndexInfo generation) {
    return create.generation.getCreatedOutsideCatalog()
        && !generation.getCreatedOutsideCatalog()
        && CatalogMarks.ORIGIN_ORDER.compare(create.generation.getOrigin(), generation.getOrigin())
            < 0;
  }

  /**
   * A value that a writer overwrote unseen has an entry, and so has a refused put, unless a delete
   * follows it or an external version orders it.
   */
  private void checkConflicts(String id, List<Write> writes) {
    int lastDelete = -1;
    Set<Write> refused = Collections.newSetFromMap(new IdentityHashMap<>());
    VersionModel versions = VersionModel.EMPTY;
    for (int position = 0; position < writes.size(); position++) {
      Write write = writes.get(position);
      if (versions.refuses(write.operation)) {
        refused.add(write);
      } else if (write.isDelete()) {
        lastDelete = position;
      }
      versions = versions.addOperation(write.operation);
    }
    List<Conflict> entries =
        writes.size() == 1
            ? List.of()
            : conflicts.stream().filter(conflict -> conflict.documentId().equals(id)).toList();
    if (lastDelete >= 0) {
      Write delete = writes.get(lastDelete);
      Invariant.CONFLICTS_ARE_RECORDED.check(
          entries.stream()
              .noneMatch(
                  entry ->
                      entry.shardId().equals(delete.shardId)
                          && delete.operation.origin.isAfter(entry.version())),
          () -> "the conflict stream keeps a source of id %s after %s".formatted(id, delete));
    }
    for (int position = lastDelete + 1; position < writes.size(); position++) {
      Write write = writes.get(position);
      List<Write> later = writes.subList(position + 1, writes.size());
      if (isOrderedByVersion(write, writes, refused.contains(write) ? writes : later)) {
        continue;
      }
      for (var field : write.operation.content.properties()) {
        List<Write> overwriting =
            later.stream()
                .filter(
                    other ->
                        other.operation.type != WriteItem.Type.UPDATE
                            || other.operation.content.has(field.getKey()))
                .toList();
        boolean isDisplaced = refused.contains(write) || !refused.containsAll(overwriting);
        Invariant.CONFLICTS_ARE_RECORDED.check(
            !isDisplaced
                || wasSeenOrDeleted(write, field, overwriting)
                || entries.stream().anyMatch(entry -> hasValue(entry.source(), field)),
            () -> "%s of id %s vanished without an entry: %s".formatted(field, id, writes));
      }
    }
  }

  /** Only the {@code rivals} can have beaten {@code write} by an external version. */
  private static boolean isOrderedByVersion(Write write, List<Write> writes, List<Write> rivals) {
    ExternalVersion version = write.operation.externalVersion();
    return version != null
        && writes.stream()
            .filter(other -> other.number != write.number)
            .anyMatch(
                other ->
                    other.operation.externalVersion() != null
                        ? other.operation.acknowledgement.version() >= version.value()
                            && rivals.contains(other)
                        : other.isDelete()
                            && other.operation.acknowledgement.version() > version.value());
  }

  /**
   * A delete among {@code overwriting} is a refused one, which an earlier join may have applied.
   */
  private static boolean wasSeenOrDeleted(
      Write write, Map.Entry<String, JsonNode> field, List<Write> overwriting) {
    return overwriting.stream()
        .anyMatch(
            other ->
                other.isDelete()
                    || other.log.branch.equals(write.log.branch)
                    || (other.shardId.shard() == write.shardId.shard()
                        && other.log.marks.covers(write.operation.origin))
                    || field.getValue().equals(other.operation.content.get(field.getKey()))
                    || hasValue(
                        other.log.getParent().findRecord(write.operation.id).source(), field));
  }

  private static boolean hasValue(ByteString source, Map.Entry<String, JsonNode> field) {
    return field.getValue().equals(Json.MAPPER.readTree(source.toByteArray()).get(field.getKey()));
  }

  /** Returns the index that shows the shard's documents, or null if it was deleted. */
  private static @Nullable IndexInfo findVisibleIndex(ClusterState state, ShardId shardId) {
    IndexInfo index = state.indices().get(shardId.indexUuid());
    return index == null ? null : state.indices().getOrDefault(index.getMergedInto(), index);
  }
}
