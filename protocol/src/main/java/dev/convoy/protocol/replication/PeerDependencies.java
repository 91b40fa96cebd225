package dev.convoy.protocol.replication;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.log.Quorum;
import dev.convoy.protocol.replication.message.SourceTarget;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the copies that a changed {@link NodeInfo} affects, without visiting any other idle copy.
 *
 * <p>A passive copy reads the entries of its {@link SourceTarget#listPossibleSources possible
 * sources}, and a candidate those of all holders. An elected primary reads none: it learns of its
 * voters from their sessions.
 */
final class PeerDependencies {
  private final String nodeName;
  private final Map<String, Set<ShardId>> shardsBySource = new HashMap<>();

  PeerDependencies(String nodeName) {
    this.nodeName = nodeName;
  }

  /** The default placement stands for a copy that does not exist. */
  void onPlacementChanged(ShardId shardId, ShardPlacement previous, ShardPlacement current) {
    List<String> previousSources = SourceTarget.listPossibleSources(previous, nodeName);
    List<String> currentSources = SourceTarget.listPossibleSources(current, nodeName);
    if (previousSources.equals(currentSources)) {
      return;
    }
    for (String source : previousSources) {
      shardsBySource.computeIfPresent(
          source,
          (_, shardIds) -> shardIds.remove(shardId) && shardIds.isEmpty() ? null : shardIds);
    }
    for (String source : currentSources) {
      shardsBySource.computeIfAbsent(source, _ -> new LinkedHashSet<>()).add(shardId);
    }
  }

  /** A candidate is never idle, so {@code activeCopies} includes all of them. */
  Set<ShardId> listAffectedShards(Set<String> changedNodes, Set<ShardCopy> activeCopies) {
    if (changedNodes.isEmpty()) {
      return Set.of();
    }
    Set<ShardId> shardIds = new LinkedHashSet<>();
    for (ShardCopy copy : activeCopies) {
      if (copy.getRole() instanceof Candidate
          && changedNodes.stream().anyMatch(peer -> Quorum.holdsCopy(copy.getPlacement(), peer))) {
        shardIds.add(copy.shardId);
      }
    }
    changedNodes.forEach(peer -> shardIds.addAll(shardsBySource.getOrDefault(peer, Set.of())));
    return shardIds;
  }

  /**
   * Returns the nodes that were added or removed, differ in a field that a copy reads, or may have
   * lost their sessions.
   */
  static Set<String> listChangedNodes(ClusterState previous, MetadataDelta delta) {
    Set<String> nodeNames = new LinkedHashSet<>(delta.getRemovedNodesList());
    for (NodeInfo current : delta.getNodesList()) {
      NodeInfo former = previous.nodes().get(current.getName());
      if (former == null
          || former.getAlive() != current.getAlive()
          || former.getSessionId() != current.getSessionId()
          || former.getRevivalCount() != current.getRevivalCount()
          || !former.getTransportAddress().equals(current.getTransportAddress())
          || !former.getZone().equals(current.getZone())) {
        nodeNames.add(current.getName());
      }
    }
    return nodeNames;
  }
}
