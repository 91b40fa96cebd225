package dev.convoy.protocol.controller.placement;

import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.VoterCounts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The data nodes, by zone and by copyset. A copyset has about two nodes of each zone. Shards stay
 * inside one where possible, so a node replicates with few peers and its batches are large.
 */
public final class Topology {
  private static final int COPYSET_NODES_PER_ZONE = 2;
  private static final int MIN_ZONES_FOR_MAJORITY_RULE = 3;

  /** From this many data nodes on, not every node needs to be a write primary. */
  private static final int MIN_NODES_FOR_CHOICE = 12;

  private final Map<String, NodeInfo> dataNodes = new LinkedHashMap<>();
  private final Map<String, List<String>> nodesByZone = new TreeMap<>();
  private final Map<String, Integer> copysetByNode = new HashMap<>();
  private final Map<Integer, List<String>> nodesByCopyset = new TreeMap<>();

  public Topology(Collection<NodeInfo> nodes) {
    for (NodeInfo node : nodes) {
      if (node.getHoldsData()) {
        dataNodes.put(node.getName(), node);
        nodesByZone.computeIfAbsent(node.getZone(), _ -> new ArrayList<>()).add(node.getName());
      }
    }
    int smallestZoneSize = nodesByZone.values().stream().mapToInt(List::size).min().orElse(0);
    int copysetCount =
        Math.max(
            1,
            Math.min(smallestZoneSize, dataNodes.size() / IndexSettings.DEFAULT_VOTER_COUNT)
                / COPYSET_NODES_PER_ZONE);
    for (List<String> zone : nodesByZone.values()) {
      for (int rank = 0; rank < zone.size(); rank++) {
        copysetByNode.put(zone.get(rank), rank % copysetCount);
        nodesByCopyset
            .computeIfAbsent(rank % copysetCount, _ -> new ArrayList<>())
            .add(zone.get(rank));
      }
    }
  }

  /** Returns whether a live data node is below {@code limits.low_free_disk}. */
  public boolean hasLowDisk() {
    return dataNodes.values().stream()
        .anyMatch(node -> node.getAlive() && node.getDiskLevel() != NodeInfo.DiskLevel.NORMAL);
  }

  Set<String> getDataNodes() {
    return dataNodes.keySet();
  }

  Collection<List<String>> listZones() {
    return nodesByZone.values();
  }

  List<String> listZoneNodes(String zone) {
    return nodesByZone.getOrDefault(zone, List.of());
  }

  boolean hasChoiceOfPrimaries() {
    return dataNodes.size() >= MIN_NODES_FOR_CHOICE;
  }

  boolean isBusyController(String name) {
    return hasChoiceOfPrimaries()
        && dataNodes.getOrDefault(name, NodeInfo.getDefaultInstance()).getRunsController();
  }

  /** Returns whether all voters of {@code shard} are available and none is being replaced. */
  boolean isStable(ShardPlacement shard) {
    return shard.getLearnersCount() == 0
        && shard.getOutgoingVotersCount() == 0
        && shard.getVotersList().stream().allMatch(this::isAvailable);
  }

  Collection<List<String>> listCopysets() {
    return nodesByCopyset.values();
  }

  int getCopyset(String node) {
    return copysetByNode.getOrDefault(node, -1);
  }

  public boolean isAlive(String name) {
    NodeInfo node = dataNodes.get(name);
    return node != null && node.getAlive();
  }

  Health getHealth(String name) {
    NodeInfo node = dataNodes.get(name);
    if (node == null || !node.getAlive()) {
      return Health.DEAD;
    }
    if (node.getDraining()
        || node.getDiskLevel() == NodeInfo.DiskLevel.FULL
        || node.getImpairment() != NodeInfo.Impairment.NONE) {
      return Health.RELEASING_PRIMARIES;
    }
    return node.getDiskLevel() == NodeInfo.DiskLevel.LOW ? Health.LOW_DISK : Health.HEALTHY;
  }

  /** Returns whether the node is a good choice for a new copy. */
  boolean isAvailable(String name) {
    return getHealth(name) == Health.HEALTHY;
  }

  /** Returns whether the node can take a copy or a primary that has to move. */
  boolean isUsable(String name) {
    return isAvailable(name) || getHealth(name) == Health.LOW_DISK;
  }

  /**
   * Returns whether {@code name} may stay a primary of {@code index}. A rolled-over generation
   * takes few writes, so a node that is only somewhat slow keeps its hundreds of them.
   */
  boolean keepsPrimary(String name, IndexInfo index) {
    return isUsable(name) || (RunningTime.isRolledOver(index) && isOnlySlow(name));
  }

  /** Returns whether only steal or slow commits keep {@code name} from being usable. */
  boolean isOnlySlow(String name) {
    NodeInfo node = dataNodes.getOrDefault(name, NodeInfo.getDefaultInstance());
    return isMerelySlow(node.getImpairment()) && !node.getDraining() && canAwaitSuccessor(name);
  }

  /** Returns whether {@code name} can still serve as a primary, even if it is slow or draining. */
  boolean canAwaitSuccessor(String name) {
    NodeInfo node = dataNodes.getOrDefault(name, NodeInfo.getDefaultInstance());
    return (node.getImpairment() == NodeInfo.Impairment.NONE || isMerelySlow(node.getImpairment()))
        && node.getAlive()
        && node.getDiskLevel() != NodeInfo.DiskLevel.FULL;
  }

  private static boolean isMerelySlow(NodeInfo.Impairment impairment) {
    return impairment == NodeInfo.Impairment.CPU_STEAL
        || impairment == NodeInfo.Impairment.SLOW_COMMITS;
  }

  /** Returns whether only steal keeps {@code name} from being available. */
  boolean hasOnlySteal(String name) {
    NodeInfo node = dataNodes.getOrDefault(name, NodeInfo.getDefaultInstance());
    return node.getImpairment() == NodeInfo.Impairment.CPU_STEAL
        && node.getAlive()
        && !node.getDraining()
        && node.getDiskLevel() == NodeInfo.DiskLevel.NORMAL;
  }

  /** Returns whether the node's copies must move: it is draining, lost or removed. */
  boolean isLeaving(String name) {
    NodeInfo node = dataNodes.get(name);
    return node == null || node.getDraining() || node.getLost();
  }

  public boolean hasLiveMajority(List<String> voters) {
    return voters.stream().filter(this::isAlive).count() > voters.size() / 2;
  }

  /** Returns how many of {@code nodes} are in the zone of {@code node}. */
  int countInZoneOf(String node, List<String> nodes) {
    String zone = getZone(node);
    int count = 0;
    for (String other : nodes) {
      count += getZone(other).equals(zone) ? 1 : 0;
    }
    return count;
  }

  /** With fewer than three zones, some zone holds a majority whatever the placement. */
  int getMaxVotersPerZone(int voterCount) {
    return nodesByZone.size() < MIN_ZONES_FOR_MAJORITY_RULE
        ? voterCount
        : Math.max(1, voterCount / 2);
  }

  public int getDesiredVoterCount(IndexInfo index) {
    return Math.max(
        1,
        Math.min(
            VoterCounts.roundUp(IndexSettings.getConfiguredVoterCount(index), dataNodes.size()),
            dataNodes.size()));
  }

  String getZone(String name) {
    return dataNodes.getOrDefault(name, NodeInfo.getDefaultInstance()).getZone();
  }

  /** In order of preference. */
  enum Health {
    HEALTHY,
    LOW_DISK,
    RELEASING_PRIMARIES,
    DEAD
  }

  /** Returns why the data node {@code name} cannot join {@code voters}, or null if it can. */
  public @Nullable String findObstacle(String name, List<String> voters, IndexInfo index) {
    NodeInfo node = dataNodes.getOrDefault(name, NodeInfo.getDefaultInstance());
    if (!node.getAlive()) {
      return "the node is down";
    }
    if (voters.contains(name)) {
      return "the node already has a copy";
    }
    if (node.getDraining()) {
      return "the node is draining";
    }
    if (node.getDiskLevel() != NodeInfo.DiskLevel.NORMAL) {
      return "the node's disk level is " + node.getDiskLevel();
    }
    if (node.getImpairment() != NodeInfo.Impairment.NONE) {
      return "the node is impaired: " + node.getImpairment();
    }
    return countInZoneOf(name, voters.stream().filter(this::isAlive).toList())
            >= getMaxVotersPerZone(getDesiredVoterCount(index))
        ? "zone [" + node.getZone() + "] would have a majority of the copies"
        : null;
  }
}
