package dev.convoy.protocol.merge;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Origin;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.protocol.controller.Completeness;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the conflict entries whose document or index was deleted after their version. It polls the
 * documents' shards, so a delete does no extra work and no failure can lose an erasure. An instance
 * serves one list of entries, and looks ids up only in shards that changed since its last poll.
 */
public final class ConflictErasure {
  private final MergeHost host;
  private final List<Conflict> entries;
  private final Map<ShardId, Long> checkedEnds = new HashMap<>();

  /** {@code entries} need no source or reason. */
  public ConflictErasure(MergeHost host, List<Conflict> entries) {
    this.host = host;
    this.entries = entries;
  }

  public void findErasedEntries(MergeHost.Callback<List<Conflict>> next) throws IOException {
    ClusterState state = host.getState();
    Map<Long, List<IndexInfo>> indicesByUuid = new HashMap<>();
    Map<ShardId, RecordRequest.Builder> requests = new TreeMap<>();
    for (Conflict entry : entries) {
      indicesByUuid
          .computeIfAbsent(entry.shardId().indexUuid(), uuid -> listRelatedIndices(state, uuid))
          .forEach(index -> RecordLookup.addId(requests, index, entry.documentId()));
    }
    checkedEnds.keySet().retainAll(requests.keySet());
    checkedEnds.forEach((shardId, end) -> requireNonNull(requests.get(shardId)).setKnownEnd(end));
    RecordLookup.sendRequests(
        host,
        requests,
        responses -> {
          Map<String, List<EventCopy>> copiesById = EventCopy.groupById(state, responses);
          List<Conflict> erased =
              entries.stream()
                  .filter(
                      entry ->
                          isErased(
                              state,
                              entry,
                              requireNonNull(indicesByUuid.get(entry.shardId().indexUuid())),
                              copiesById.getOrDefault(entry.documentId(), List.of())))
                  .toList();
          if (erased.isEmpty()) {
            responses.forEach(
                (shardId, response) -> checkedEnds.put(shardId, response.getInitialEnd()));
          }
          next.accept(erased);
        });
  }

  /** Returns the indices in which a delete affects the documents of index {@code uuid}. */
  private static List<IndexInfo> listRelatedIndices(ClusterState state, long uuid) {
    IndexInfo index = state.indices().get(uuid);
    if (index == null) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(state.indices().getOrDefault(index.getMergedInto(), index)),
            EventCopy.listOtherGenerations(state, index).stream()
                .filter(other -> RetryWindow.areCheckedById(state, index, other)))
        .toList();
  }

  private static boolean isErased(
      ClusterState state, Conflict entry, List<IndexInfo> relatedIndices, List<EventCopy> copies) {
    EventCopy displaced =
        EventCopy.create(state, entry.shardId(), DocumentRecord.createAbsent(entry.documentId()));
    if (displaced == null) {
      // An index that this leader lacks may yet be adopted.
      return !Completeness.mayLackWrites(state.cluster());
    }
    return copies.stream()
        .filter(copy -> relatedIndices.contains(copy.index()))
        .anyMatch(copy -> hasLaterDelete(copy, displaced, entry.version()));
  }

  private static boolean hasLaterDelete(EventCopy copy, EventCopy displaced, Origin version) {
    Origin lastDelete = copy.record().origins().lastDelete();
    return copy.generation() == displaced.generation()
        ? lastDelete.isAfter(version)
        : copy.isLater(lastDelete, displaced, version)
            && copy.isLater(copy.getEvent().origin(), displaced, version);
  }
}
