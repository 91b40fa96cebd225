package dev.convoy.protocol.controller.placement;

import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacementOrBuilder;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects the log lines for the decisions that move writes to another node. Equal decisions about
 * many shards become one line, and frozen generations get none. Not thread-safe.
 */
public final class PlacementLog {
  /** Bounds the memory if nothing calls {@link #takeLines}. */
  private static final int MAX_LINE_COUNT = 1_000;

  private final Map<String, Integer> shardCounts = new LinkedHashMap<>();

  /** Returns the lines since the last call, in the order of their first decision. */
  public List<String> takeLines() {
    List<String> lines =
        shardCounts.entrySet().stream()
            .map(line -> line.getKey() + "; shards: " + line.getValue())
            .toList();
    shardCounts.clear();
    return lines;
  }

  /** Records that the primary of {@code shard} is asked to hand over to {@code target}. */
  static void recordHandoverRequest(
      Transaction transaction, ShardPlacementOrBuilder shard, String target, String reason) {
    recordPrimaryChange(transaction, "handover requested", shard, target, reason);
  }

  /** Records that {@code target} gets the next term of {@code shard}. */
  static void recordElection(
      Transaction transaction, ShardPlacementOrBuilder shard, String target, String reason) {
    recordPrimaryChange(transaction, "election", shard, target, reason);
  }

  /** Records an election whose voters may have returned from volume snapshots. */
  static void recordUnverifiedElection(Transaction transaction) {
    addLine(
        transaction,
        "election without a majority of verified logs: after a crash nothing is lost, but disks"
            + " that were restored from snapshots lack the later writes; in that case send POST"
            + " /_failover/mark_restored",
        1);
  }

  /** Records a rollover from {@code previous} to {@code next} that no policy has asked for. */
  public static void recordEarlyRollover(
      Transaction transaction, IndexInfo previous, IndexInfo next, String reason) {
    addLine(
        transaction,
        "early rollover from %s to %s: %s"
            .formatted(
                describeGroup(transaction, previous), describeGroup(transaction, next), reason),
        next.getShardCount());
  }

  /** Returns why the primaries of {@code name} move. */
  static String describeUnusableNode(Transaction transaction, String name) {
    NodeInfo node =
        transaction.getState().nodes().getOrDefault(name, NodeInfo.getDefaultInstance());
    if (!node.getAlive()) {
      return "the primary is unreachable";
    }
    if (node.getImpairment() != NodeInfo.Impairment.NONE) {
      return "the primary is impaired by " + node.getImpairment();
    }
    return node.getDraining() ? "the primary is draining" : "the primary's disk is full";
  }

  private static String describeGroup(Transaction transaction, IndexInfo index) {
    return "group "
        + index.getPlacementGroup()
        + " on "
        + transaction.listShards(index).stream().map(ShardPlacementOrBuilder::getPrimary).toList();
  }

  private static void recordPrimaryChange(
      Transaction transaction,
      String change,
      ShardPlacementOrBuilder shard,
      String target,
      String reason) {
    long uuid = shard.getKey().getIndexUuid();
    if (transaction.getState().indexTable().isFrozen(uuid)) {
      return;
    }
    String kind = RunningTime.isRolledOver(transaction.getIndex(uuid)) ? "rolled-over" : "write";
    addLine(
        transaction,
        "%s for %s shards from [%s] to [%s]: %s"
            .formatted(change, kind, shard.getPrimary(), target, reason),
        1);
  }

  private static void addLine(Transaction transaction, String line, int shardCount) {
    Map<String, Integer> counts = transaction.getSamples().getPlacementLog().shardCounts;
    if (counts.size() < MAX_LINE_COUNT || counts.containsKey(line)) {
      counts.merge(line, shardCount, Integer::sum);
    }
  }
}
