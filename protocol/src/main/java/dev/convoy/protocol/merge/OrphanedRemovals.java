package dev.convoy.protocol.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.Lifetime;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import java.util.List;
import java.util.Map;

/** Recognizes and undoes the removals of duplicates whose remaining copy this leader lacks. */
final class OrphanedRemovals {
  private OrphanedRemovals() {}

  /** An event that was deleted with its remaining copy's generation stays removed. */
  static boolean mayNeedSource(ClusterState state, DocumentRecord record) {
    Lifetime lifetime = record.origins().lifetime();
    return state.indices().containsKey(lifetime.survivorUuid())
        || isSurvivorIndexUnknown(state, lifetime);
  }

  /** Returns whether the remaining copy's generation is absent, and not because it was deleted. */
  private static boolean isSurvivorIndexUnknown(ClusterState state, Lifetime lifetime) {
    return !state.indices().containsKey(lifetime.survivorUuid())
        && !CatalogMarks.covers(
            state.cluster().getCatalog().getSeenVersionsMap(), lifetime.survivorOrigin());
  }

  /**
   * Returns the orphaned removals among {@code records}.
   *
   * @param responses the lookups of their ids in the generations of the remaining copies
   */
  static List<DocumentRecord> selectOrphans(
      ClusterState state, List<DocumentRecord> records, Map<ShardId, RecordResponse> responses) {
    Map<String, List<EventCopy>> copiesById = EventCopy.groupById(state, responses);
    return records.stream()
        .filter(
            record -> {
              Lifetime lifetime = record.origins().lifetime();
              IndexInfo survivorIndex = state.indices().get(lifetime.survivorUuid());
              if (survivorIndex == null) {
                return isSurvivorIndexUnknown(state, lifetime);
              }
              ShardId shardId = DocumentRouting.selectShard(survivorIndex, record.id());
              return responses.containsKey(shardId)
                  && copiesById.getOrDefault(record.id(), List.of()).stream()
                      .noneMatch(copy -> copy.shardId().equals(shardId));
            })
        .toList();
  }

  /** Stores {@code orphans}, which carry their sources, unless their records have changed. */
  static void undoRemovals(
      MergeHost host, TailTask task, List<DocumentRecord> orphans, MergeHost.Continuation next) {
    host.runOnWriter(
        task.shardId(),
        task.term(),
        writer -> {
          orphans.stream()
              .filter(orphan -> writer.findRecord(orphan.id()).origins().equals(orphan.origins()))
              .forEach(
                  orphan -> writer.putRecord(orphan.withOrigins(orphan.origins().undoRemoval())));
          return orphans;
        },
        _ -> next.run());
  }
}
