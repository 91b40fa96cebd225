package dev.convoy.server.read.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.server.read.local.Preference;
import dev.convoy.server.read.local.ShardSet;
import dev.convoy.server.read.local.ShardTarget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/** Chooses the copy that a shard is read from: responsive first, then nearest. Thread-safe. */
public final class CopySelector {
  private static final int OTHER_NODE_PENALTY = 1;

  /** Search replicas join in groups, so after one failure another of them is a poor choice. */
  private static final int FAILOVER_TO_REPLICA_PENALTY = 1;

  private static final int OTHER_ZONE_PENALTY = 2;
  private static final int LEARNER_PENALTY = 4;
  private static final int OVERDUE_PENALTY = 8;
  private static final int UNAVAILABLE_PENALTY = 16;
  private static final int NOT_ALIVE_PENALTY = 32;
  private static final Duration UNAVAILABLE_DURATION = Duration.ofSeconds(5);

  private final String nodeName;
  private final String zone;

  /** Whether reads wait for this node's search threads. */
  private final BooleanSupplier isBacklogged;

  /** By node, the unanswered requests that are older than their hedging delay. */
  private final Map<String, Integer> overdueCounts = new ConcurrentHashMap<>();

  /** The placement lists a search replica throughout its download, which can take minutes. */
  private final Cache<CopyKey, Boolean> unavailableCopies =
      Caffeine.newBuilder().expireAfterWrite(UNAVAILABLE_DURATION).build();

  private record CopyKey(ShardId shardId, String node) {}

  public CopySelector(String nodeName, String zone, BooleanSupplier isBacklogged) {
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
        int tiebreak = BitMixer.mix32(name.hashCode() ^ preference.seed());
        int penalty = computePenalty(node, placement, preference);
        penalty += isUnavailable(target.shardId(), name) ? UNAVAILABLE_PENALTY : 0;
        if (!excludedNodes.isEmpty() && placement.getSearchReplicasList().contains(name)) {
          penalty += FAILOVER_TO_REPLICA_PENALTY;
        }
        long rank = ((long) penalty << Integer.SIZE) + tiebreak;
        if (rank < bestRank) {
          bestRank = rank;
          bestNode = name;
        }
      }
    }
    return bestNode;
  }

  /**
   * Returns the node for all shards of {@code set}, or null if they need different nodes.
   *
   * @param nodesByHolders caches the results of calls whose other arguments are equal
   */
  @Nullable String selectNode(
      ClusterState state,
      ShardSet set,
      Preference preference,
      Set<String> excludedNodes,
      Map<Set<String>, String> nodesByHolders) {
    // Any other preference promises particular copies.
    if (!preference.prefersLocalCopy() && (!set.isUniform || preference.selectsPrimary())) {
      return null;
    }
    String node = nodesByHolders.get(set.holders);
    if (node == null || isUnavailable(set.targets.getFirst().shardId(), node)) {
      node = selectNode(state, set.targets.getFirst(), preference, excludedNodes);
      if (node == null || !set.holders.contains(node)) {
        return null;
      }
      nodesByHolders.putIfAbsent(set.holders, node);
    }
    return node;
  }

  /** Returns whether a read on {@code node} would probably have to wait. */
  boolean isOverdue(String node) {
    return node.equals(nodeName) ? isBacklogged.getAsBoolean() : overdueCounts.containsKey(node);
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

  private boolean isUnavailable(ShardId shardId, String node) {
    return unavailableCopies.estimatedSize() > 0
        && unavailableCopies.getIfPresent(new CopyKey(shardId, node)) != null;
  }

  private int computePenalty(NodeInfo node, ShardPlacement placement, Preference preference) {
    int penalty = node.getAlive() ? 0 : NOT_ALIVE_PENALTY;
    penalty += isOverdue(node.getName()) ? OVERDUE_PENALTY : 0;
    penalty += placement.getLearnersList().contains(node.getName()) ? LEARNER_PENALTY : 0;
    if (preference.prefersNearby()) {
      penalty += node.getZone().equals(zone) ? 0 : OTHER_ZONE_PENALTY;
      penalty += node.getName().equals(nodeName) ? 0 : OTHER_NODE_PENALTY;
    }
    return penalty;
  }
}
