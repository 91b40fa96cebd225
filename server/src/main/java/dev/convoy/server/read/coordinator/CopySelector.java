package dev.convoy.server.read.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.server.read.local.Preference;
import dev.convoy.server.read.local.ShardList;
import dev.convoy.server.read.local.ShardSet;
import dev.convoy.server.read.local.ShardTarget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the copy that a shard is read from: responsive first, then one that does not shed the
 * read, then nearest. Thread-safe.
 */
public final class CopySelector {
  private static final int OTHER_NODE_PENALTY = 1;

  /** Search replicas join in groups, so after one failure another of them is a poor choice. */
  private static final int FAILOVER_TO_REPLICA_PENALTY = 1;

  private static final int OTHER_ZONE_PENALTY = 2;
  private static final int SHEDDING_PENALTY = 4;
  private static final int LEARNER_PENALTY = 8;
  private static final int OVERDUE_PENALTY = 16;
  private static final int UNAVAILABLE_PENALTY = 32;
  private static final int NOT_ALIVE_PENALTY = 64;
  private static final Duration UNAVAILABLE_DURATION = Duration.ofSeconds(5);

  final RetryBudget retryBudget = new RetryBudget();

  private final String nodeName;
  private final String zone;

  /** Whether reads wait for this node's search threads. */
  private final BooleanSupplier isBacklogged;

  private final ShedRatios shedRatios;

  /** By node, the unanswered requests that are older than their hedging delay. */
  private final Map<String, Integer> overdueCounts = new ConcurrentHashMap<>();

  /** The placement lists a search replica throughout its download, which can take minutes. */
  private final Cache<CopyKey, Boolean> unavailableCopies =
      Caffeine.newBuilder().expireAfterWrite(UNAVAILABLE_DURATION).build();

  private final Cache<SetKey, BitSet> unavailablePositions =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfter(Expiry.<SetKey, BitSet>creating((_, _) -> UNAVAILABLE_DURATION))
          .build();

  private record CopyKey(ShardId shardId, String node) {}

  private record SetKey(long listId, String node) {}

  private record Candidate(long rank, String node, BitSet positions) {}

  public CopySelector(
      String nodeName, String zone, BooleanSupplier isBacklogged, ShedRatios shedRatios) {
    this.shedRatios = shedRatios;
    this.isBacklogged = isBacklogged;
    this.nodeName = nodeName;
    this.zone = zone;
  }

  /** Returns the best node outside {@code excludedNodes}, or null if there is none. */
  @Nullable String selectNode(
      ClusterState state, ShardTarget target, Preference preference, Set<String> excludedNodes) {
    ShardPlacement placement = state.shards().get(target.shardId());
    if (placement == null) {
      return null;
    }
    String bestNode = null;
    long bestRank = Long.MAX_VALUE;
    List<String> candidates =
        target.requiresPrimary()
            ? List.of(placement.getPrimary())
            : preference.candidates().apply(placement);
    for (String name : candidates) {
      NodeInfo node = state.nodes().get(name);
      if (node != null && !excludedNodes.contains(name)) {
        int penalty =
            computeRolePenalty(
                placement.getLearnersList().contains(name),
                placement.getSearchReplicasList().contains(name),
                excludedNodes);
        penalty += isUnavailable(target.shardId(), name) ? UNAVAILABLE_PENALTY : 0;
        long rank = addPenalty(rankNode(node, preference), penalty);
        if (rank < bestRank) {
          bestRank = rank;
          bestNode = name;
        }
      }
    }
    return bestNode;
  }

  /**
   * Divides {@code sets} among the nodes that {@link #selectNode} would select for their shards, at
   * a cost per node and not per shard. {@code preference} must have a node filter.
   *
   * @return the shards that no node outside {@code excludedNodes} holds
   */
  List<ShardSet> assignSets(
      ClusterState state,
      List<ShardSet> sets,
      Preference preference,
      Set<String> excludedNodes,
      BiConsumer<String, ShardSet> assignment) {
    Predicate<String> nodeFilter = Objects.requireNonNull(preference.nodeFilter());
    Map<String, Long> nodeRanks = new HashMap<>();
    Function<String, Long> ranker =
        name -> {
          NodeInfo node = state.nodes().get(name);
          return node == null || excludedNodes.contains(name) || !nodeFilter.test(name)
              ? Long.MAX_VALUE
              : rankNode(node, preference);
        };
    List<ShardSet> unassigned = new ArrayList<>(0);
    for (ShardSet set : sets) {
      List<Candidate> candidates = new ArrayList<>();
      for (ShardList.Holder holder : set.list().holders) {
        long nodeRank =
            holder.positions().intersects(set.positions())
                ? nodeRanks.computeIfAbsent(holder.node(), ranker)
                : Long.MAX_VALUE;
        if (nodeRank != Long.MAX_VALUE) {
          int penalty =
              computeRolePenalty(holder.isLearner(), holder.isSearchReplica(), excludedNodes);
          addCandidates(set.list(), holder, addPenalty(nodeRank, penalty), candidates);
        }
      }
      candidates.sort((left, right) -> Long.compare(left.rank, right.rank));
      ShardSet remaining = set;
      for (Candidate candidate : candidates) {
        if (candidate.positions.intersects(remaining.positions())) {
          assignment.accept(candidate.node, remaining.retainPositions(candidate.positions));
          remaining = remaining.removePositions(candidate.positions);
        }
      }
      if (!remaining.isEmpty()) {
        unassigned.add(remaining);
      }
    }
    return unassigned;
  }

  private void addCandidates(
      ShardList list, ShardList.Holder holder, long rank, List<Candidate> candidates) {
    BitSet available = holder.positions();
    BitSet unavailable =
        unavailablePositions.estimatedSize() == 0
            ? null
            : unavailablePositions.getIfPresent(new SetKey(list.id, holder.node()));
    if (unavailable != null) {
      candidates.add(
          new Candidate(addPenalty(rank, UNAVAILABLE_PENALTY), holder.node(), available));
      available = new ShardSet(list, available).removePositions(unavailable).positions();
    }
    candidates.add(new Candidate(rank, holder.node(), available));
  }

  /** Returns whether a read on {@code node} would probably have to wait. */
  boolean isOverdue(String node) {
    return node.equals(nodeName) ? isBacklogged.getAsBoolean() : overdueCounts.containsKey(node);
  }

  /** Returns whether {@code node} would rather leave the read to a less loaded copy. */
  boolean isShedding(String node, Preference preference) {
    return preference.isDefault() && shedRatios.shedsRead(node, preference.seed());
  }

  /** Avoids {@code node} until {@code request} completes. */
  void recordOverdueRequest(String node, CompletableFuture<?> request) {
    overdueCounts.merge(node, 1, Integer::sum);
    var _ =
        request.whenComplete(
            (_, _) ->
                overdueCounts.computeIfPresent(node, (_, count) -> count == 1 ? null : count - 1));
  }

  /** Avoids a remote copy that could not serve a read. Asking the local one costs no round trip. */
  void recordUnavailableCopy(ShardId shardId, String node) {
    if (!node.equals(nodeName)) {
      unavailableCopies.put(new CopyKey(shardId, node), true);
    }
  }

  /** Like {@link #recordUnavailableCopy}. Shards that fail within the period do not prolong it. */
  void recordUnavailableCopies(ShardSet set, String node) {
    if (!node.equals(nodeName)) {
      unavailablePositions
          .asMap()
          .merge(
              new SetKey(set.list().id, node),
              set.positions(),
              (recorded, _) -> set.addPositions(recorded).positions());
    }
  }

  private boolean isUnavailable(ShardId shardId, String node) {
    return unavailableCopies.estimatedSize() > 0
        && unavailableCopies.getIfPresent(new CopyKey(shardId, node)) != null;
  }

  private static int computeRolePenalty(
      boolean isLearner, boolean isSearchReplica, Set<String> excludedNodes) {
    return (isLearner ? LEARNER_PENALTY : 0)
        + (isSearchReplica && !excludedNodes.isEmpty() ? FAILOVER_TO_REPLICA_PENALTY : 0);
  }

  private static long addPenalty(long rank, int penalty) {
    return rank + ((long) penalty << Integer.SIZE);
  }

  /** The lowest rank is the best. */
  private long rankNode(NodeInfo node, Preference preference) {
    int penalty = node.getAlive() ? 0 : NOT_ALIVE_PENALTY;
    penalty += overdueCounts.containsKey(node.getName()) ? OVERDUE_PENALTY : 0;
    penalty += isShedding(node.getName(), preference) ? SHEDDING_PENALTY : 0;
    if (preference.prefersNearby()) {
      penalty += node.getZone().equals(zone) ? 0 : OTHER_ZONE_PENALTY;
      penalty += node.getName().equals(nodeName) ? 0 : OTHER_NODE_PENALTY;
    }
    return addPenalty(BitMixer.mix32(node.getName().hashCode() ^ preference.seed()), penalty);
  }
}
