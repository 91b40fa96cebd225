package dev.convoy.protocol.merge;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Origin;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.merge.RestoredConflicts;
import dev.convoy.protocol.snapshot.Restore;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conflict entries whose document or index was deleted after their version. It polls the
 * documents' shards, so a delete does no extra work and no failure can lose an erasure. An instance
 * serves one list of entries, and looks ids up only in shards that changed since its last poll.
 */
public final class ConflictErasure {
  private final MergeHost host;
  private final IndexInfo holder;
  private final List<Conflict> entries;
  private final Map<ShardId, Lookup> lookups = new HashMap<>();

  /** The events of the entries whose document was removed as a duplicate. */
  private Map<Conflict, EventVersion> removedEvents = Map.of();

  private boolean hasDeferredDelete;

  private record Lookup(List<String> ids, RecordResponse response) {}

  /** For {@code entries} that were not restored. They need no source or reason. */
  public ConflictErasure(MergeHost host, List<Conflict> entries) {
    this(host, IndexInfo.getDefaultInstance(), entries);
  }

  /** {@code holder} is the generation of the conflict stream that stores {@code entries}. */
  public ConflictErasure(MergeHost host, IndexInfo holder, List<Conflict> entries) {
    this.host = host;
    this.holder = holder;
    this.entries = entries;
  }

  /** Returns whether the last poll has ignored a delete that an outstanding tail may refuse. */
  public boolean hasDeferredDelete() {
    return hasDeferredDelete;
  }

  public void findErasedEntries(MergeHost.Callback<List<Conflict>> next) throws IOException {
    ClusterState state = host.getState();
    Map<Long, List<Long>> currentUuids = new HashMap<>();
    Function<Conflict, Stream<Conflict>> resolveEntry =
        entry ->
            currentUuids
                .computeIfAbsent(entry.shardId().indexUuid(), uuid -> listCurrentUuids(state, uuid))
                .stream()
                .map(entry::withIndexUuid);
    List<Conflict> resolvedEntries = entries.stream().flatMap(resolveEntry).toList();
    Map<Long, List<IndexInfo>> indicesByUuid = new HashMap<>();
    Map<ShardId, RecordRequest.Builder> requests = new TreeMap<>();
    for (Conflict entry : resolvedEntries) {
      List<IndexInfo> related =
          indicesByUuid.computeIfAbsent(
              entry.shardId().indexUuid(), uuid -> listRelatedIndices(state, uuid));
      Stream.concat(related.stream(), streamSurvivorIndices(state, entry))
          .distinct()
          .forEach(index -> RecordLookup.addId(requests, index, entry.documentId()));
    }
    lookUpRecords(
        requests,
        responses -> {
          Map<String, List<EventCopy>> copiesById = EventCopy.groupById(state, responses);
          hasDeferredDelete =
              copiesById.values().stream()
                  .flatMap(List::stream)
                  .anyMatch(
                      copy ->
                          !getFinalDelete(state, copy)
                              .equals(copy.record().origins().lastDelete()));
          Map<Conflict, EventVersion> removed = new HashMap<>();
          Set<Conflict> erased = new HashSet<>();
          for (Conflict entry : resolvedEntries) {
            List<EventCopy> copies = copiesById.getOrDefault(entry.documentId(), List.of());
            EventCopy displaced = findDisplacedCopy(state, entry, copies);
            if (displaced != null && displaced.isRemovedDuplicate()) {
              removed.put(entry, displaced.getEvent());
            }
            List<IndexInfo> related =
                requireNonNull(indicesByUuid.get(entry.shardId().indexUuid()));
            // An index that this leader lacks may yet be adopted, or published by its restore.
            if (displaced == null
                ? !Completeness.mayLackWrites(state.cluster())
                    && !isBeingRestored(state, entry.shardId().indexUuid())
                    && !RestoredConflicts.awaitsIndex(state, holder, entry.shardId().indexUuid())
                : isErased(state, entry.version(), displaced, related, copies)) {
              erased.add(entry);
            }
          }
          if (removed.equals(removedEvents)) {
            next.accept(
                entries.stream()
                    .filter(entry -> resolveEntry.apply(entry).allMatch(erased::contains))
                    .toList());
          } else {
            // The lookups missed generations that may hold the surviving copies.
            removedEvents = removed;
            findErasedEntries(next);
          }
        });
  }

  /**
   * Returns {@code uuid} if that index exists or has no restored copy. Otherwise returns the UUIDs
   * of the copies, unpublished ones included. An entry is erased once it is erased in all of them.
   */
  private static List<Long> listCurrentUuids(ClusterState state, long uuid) {
    if (state.indices().containsKey(uuid)) {
      return List.of(uuid);
    }
    List<Long> restoredUuids =
        Stream.concat(
                state.indices().values().stream(),
                state.detachedIndices().values().stream()
                    .filter(DetachedIndex::hasRestore)
                    .map(DetachedIndex::getIndex))
            .filter(index -> index.getFormerUuidsList().contains(uuid))
            .map(IndexInfo::getUuid)
            .toList();
    return restoredUuids.isEmpty() ? List.of(uuid) : restoredUuids;
  }

  private static boolean isBeingRestored(ClusterState state, long uuid) {
    return Restore.isRunning(
        state.detachedIndices().getOrDefault(uuid, DetachedIndex.getDefaultInstance()));
  }

  /** Answers from the previous poll for a shard whose log and ids are the same. */
  private void lookUpRecords(
      Map<ShardId, RecordRequest.Builder> requests,
      MergeHost.Callback<Map<ShardId, RecordResponse>> next)
      throws IOException {
    requests.values().forEach(request -> request.setReadsFrozenLog(true));
    lookups.keySet().retainAll(requests.keySet());
    lookups.forEach(
        (shardId, lookup) -> {
          RecordRequest.Builder request = requireNonNull(requests.get(shardId));
          if (lookup.ids.equals(request.getIdsList())) {
            request.setKnownEnd(lookup.response.getInitialEnd());
          }
        });
    RecordLookup.sendRequests(
        host,
        requests,
        responses -> {
          Map<ShardId, RecordResponse> current = new TreeMap<>();
          responses.forEach(
              (shardId, response) -> {
                RecordRequest.Builder request = requireNonNull(requests.get(shardId));
                if (!request.hasKnownEnd() || request.getKnownEnd() != response.getInitialEnd()) {
                  lookups.put(shardId, new Lookup(List.copyOf(request.getIdsList()), response));
                }
                current.put(shardId, requireNonNull(lookups.get(shardId)).response);
              });
          next.accept(current);
        });
  }

  /**
   * Returns the indices in which any delete of an id affects its document in index {@code uuid}.
   */
  private static List<IndexInfo> listRelatedIndices(ClusterState state, long uuid) {
    IndexInfo index = state.findIndex(uuid);
    if (index == null) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(state.indices().getOrDefault(index.getMergedInto(), index)),
            EventCopy.listOtherGenerations(state, index).stream()
                .filter(other -> RetryWindow.areCheckedById(state, index, other)))
        .toList();
  }

  /**
   * Returns the generations that may hold the copy for which the entry's document was removed. One
   * with another timestamp is later, and may since have shrunk its retry window.
   */
  private Stream<IndexInfo> streamSurvivorIndices(ClusterState state, Conflict entry) {
    EventVersion event = removedEvents.get(entry);
    IndexInfo index = state.indices().get(entry.shardId().indexUuid());
    if (event == null || index == null) {
      return Stream.empty();
    }
    List<Long> uuids = EventCopy.getStream(state, index).getIndexUuidsList();
    Set<Long> laterUuids =
        Set.copyOf(uuids.subList(uuids.indexOf(index.getUuid()) + 1, uuids.size()));
    return EventCopy.listOtherGenerations(state, index).stream()
        .filter(
            other ->
                laterUuids.contains(other.getUuid())
                    || RetryWindow.mayHoldTimestamp(other, event.timestampMillis()));
  }

  /** Returns null if the entry's index is absent. */
  private static @Nullable EventCopy findDisplacedCopy(
      ClusterState state, Conflict entry, List<EventCopy> copies) {
    return EventCopy.create(
        state,
        entry.shardId(),
        copies.stream()
            .filter(copy -> copy.shardId().equals(entry.shardId()))
            .map(EventCopy::record)
            .findFirst()
            .orElseGet(() -> DocumentRecord.createAbsent(entry.documentId())));
  }

  private static boolean isErased(
      ClusterState state,
      Origin version,
      EventCopy displaced,
      List<IndexInfo> relatedIndices,
      List<EventCopy> copies) {
    if (displaced.isRemovedDuplicate() && !Completeness.mayLackWrites(state.cluster())) {
      // Another removed copy may have a survivor that was stored after its shard had answered.
      boolean hasSurvivor =
          copies.stream()
              .filter(copy -> copy.index().getStream().equals(displaced.index().getStream()))
              .filter(copy -> copy.generation() != displaced.generation())
              .anyMatch(copy -> copy.record().isLive() || copy.isRemovedDuplicate());
      if (!hasSurvivor) {
        return true;
      }
    }
    return copies.stream()
        .filter(
            copy ->
                relatedIndices.contains(copy.index())
                    || (displaced.isRemovedDuplicate()
                        && copy.index().getStream().equals(displaced.index().getStream())
                        && copy.hasSameTimestamp(displaced)))
        .anyMatch(copy -> hasLaterDelete(state, copy, displaced, version));
  }

  /** An outstanding tail can refuse a delete that has an external version. */
  private static Origin getFinalDelete(ClusterState state, EventCopy copy) {
    DocumentOrigins origins = copy.record().origins();
    return Completeness.mayLackWrites(state.cluster(), copy.index())
        ? origins.getUnversionedDelete()
        : origins.lastDelete();
  }

  /** A delete in an earlier generation does not affect a document that stays in its own. */
  private static boolean hasLaterDelete(
      ClusterState state, EventCopy copy, EventCopy displaced, Origin version) {
    Origin lastDelete = getFinalDelete(state, copy);
    if (Stream.of(copy, displaced)
        .anyMatch(side -> SeparateDeletes.fromIndex(side.index()).isSeparate(lastDelete))) {
      // The copy that logged this delete may never have had the version.
      return false;
    }
    return copy.generation() == displaced.generation()
        ? lastDelete.isAfter(version)
        : (copy.generation() > displaced.generation() || !displaced.record().isLive())
            && copy.isLater(lastDelete, displaced, version)
            && copy.isLater(copy.getEvent().origin(), displaced, version);
  }
}
