package dev.convoy.protocol.merge;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.Lifetime;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Upgrades;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.UnindexedPaths;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Undoes or reports the removals of duplicates whose remaining copy this leader lacks. */
final class OrphanedRemovals {
  private static final System.Logger LOGGER = System.getLogger(OrphanedRemovals.class.getName());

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

  /** Returns whether {@code record} of {@code index} is undone if it proves to be an orphan. */
  static boolean mayUndo(ClusterState state, IndexInfo index, DocumentRecord record) {
    return isLegacyRemoval(index, record)
        ? !mayHaveDeletedGeneration(state, index)
        : mayNeedSource(state, record);
  }

  /** Returns the indices that may hold the copy for which {@code record} was removed. */
  static List<IndexInfo> listSurvivorIndices(
      ClusterState state, IndexInfo index, DocumentRecord record) {
    return isLegacyRemoval(index, record)
        ? EventCopy.listOtherGenerations(state, index)
        : Stream.<IndexInfo>ofNullable(
                state.indices().get(record.origins().lifetime().survivorUuid()))
            .toList();
  }

  /** A removal from below feature level 3 does not name the generation of its remaining copy. */
  static boolean isLegacyRemoval(IndexInfo index, DocumentRecord record) {
    return record.origins().isRemoved()
        && record.origins().lifetime().survivorUuid() == 0
        && Upgrades.isLegacyIndex(index);
  }

  /**
   * Returns whether the stream of {@code index} may lack a generation although no disk was lost. An
   * expiry leaves no tombstone, so every policy counts.
   */
  private static boolean mayHaveDeletedGeneration(ClusterState state, IndexInfo index) {
    return state.cluster().getCatalog().getPartial()
        || index.getSourceUuid() != 0
        || index.getWasLocal()
        || index.getCreatedOutsideCatalog()
        || CatalogChanges.hasGenerationTombstone(state, index.getStream())
        || Stream.concat(Stream.of(index), EventCopy.listOtherGenerations(state, index).stream())
            .anyMatch(other -> !RetentionGuard.getEffectivePolicyName(state, other).isEmpty());
  }

  /**
   * Returns the orphaned removals among {@code records} of {@code index}. One from below feature
   * level 3 whose remaining copy may have been deleted counts only if a leader was lost.
   *
   * @param responses the lookups of their ids in {@link #listSurvivorIndices}
   */
  static List<DocumentRecord> selectOrphans(
      ClusterState state,
      IndexInfo index,
      List<DocumentRecord> records,
      Map<ShardId, RecordResponse> responses) {
    Map<String, List<EventCopy>> copiesById = EventCopy.groupById(state, responses);
    return records.stream()
        .filter(
            record -> {
              List<EventCopy> copies = copiesById.getOrDefault(record.id(), List.of());
              if (isLegacyRemoval(index, record)) {
                long epoch = record.origins().base().branch().epoch();
                return copies.stream().allMatch(copy -> copy.index().getUuid() == index.getUuid())
                    && (mayUndo(state, index, record)
                        || !EventCopy.isMergedSince(state.cluster(), epoch));
              }
              Lifetime lifetime = record.origins().lifetime();
              IndexInfo survivorIndex = state.indices().get(lifetime.survivorUuid());
              if (survivorIndex == null) {
                return isSurvivorIndexUnknown(state, lifetime);
              }
              ShardId shardId = DocumentRouting.selectShard(survivorIndex, record.id());
              return responses.containsKey(shardId)
                  && copies.stream().noneMatch(copy -> copy.shardId().equals(shardId));
            })
        .toList();
  }

  /**
   * Returns the ids of the {@code orphans} of {@code shardId} that are unchanged, and whose event
   * no client has since sent again or deleted.
   */
  static List<String> listLostIds(
      ClusterState state,
      ShardId shardId,
      List<DocumentRecord> orphans,
      Map<ShardId, RecordResponse> responses) {
    if (orphans.isEmpty()) {
      return List.of();
    }
    Map<String, List<EventCopy>> copiesById = EventCopy.groupById(state, responses);
    return orphans.stream()
        .map(orphan -> requireNonNull(EventCopy.create(state, shardId, orphan)))
        .filter(
            orphan ->
                copiesById.getOrDefault(orphan.record().id(), List.of()).stream()
                    .filter(copy -> copy.shardId().equals(shardId) || copy.hasSameTimestamp(orphan))
                    .allMatch(EventCopy::isRemovedDuplicate))
        .map(orphan -> orphan.record().id())
        .toList();
  }

  /** Returns whether a member may yet hand over a remaining or a removed copy in a stream. */
  static boolean awaitsTail(ClusterState state, IndexInfo index) {
    ClusterInfo cluster = state.cluster();
    boolean awaitsMembers =
        Completeness.mayLackWrites(cluster) && !cluster.getLeadership().getLossAccepted();
    for (IndexInfo generation :
        state.listUnfrozenIndices(EventCopy.getStream(state, index).getIndexUuidsList())) {
      for (int shard = 0; shard < generation.getShardCount(); shard++) {
        for (RemoteShard source :
            requireNonNull(state.shards().get(new ShardId(generation.getUuid(), shard)))
                .getTailSourcesList()) {
          String member = source.getCluster();
          if (!member.equals(cluster.getName())
              && (generation.getIncompleteClustersList().contains(member)
                  || (awaitsMembers && !MemberReports.isExcluded(cluster, member)))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Logs the ids of orphans that cannot be undone, and makes the reads of their stream incomplete
   * until an operator accepts the loss.
   */
  static void reportLoss(
      MergeHost host, TailTask task, List<String> ids, MergeHost.Continuation next)
      throws IOException {
    ClusterState state = host.getState();
    IndexInfo index = task.getIndex(state);
    LOGGER.log(
        System.Logger.Level.ERROR,
        "the events %s were removed from [%s] as duplicates, and no cluster has their remaining copies; send them again"
            .formatted(ids, index.getName()));
    Command command = UnindexedPaths.findMissingCommand(state, index.getUuid(), Set.of(""));
    if (command == null) {
      next.run();
    } else {
      host.submitCommand(command, next);
    }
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
