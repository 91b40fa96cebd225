package dev.convoy.protocol.controller.lifecycle;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Indices;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.placement.Allocator;
import dev.convoy.protocol.controller.placement.PlacementGroups;
import dev.convoy.protocol.controller.placement.PlacementLog;
import dev.convoy.protocol.controller.placement.ShardSamples;
import dev.convoy.protocol.controller.placement.Topology;
import dev.convoy.protocol.controller.state.Interval;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Rolls streams over, by their policies, to leave failed nodes, or with their placement group.
 * {@link Retention} deletes.
 */
public final class Lifecycle {
  private static final System.Logger LOGGER = System.getLogger(Lifecycle.class.getName());
  private static final long STREAM_INTERVAL_MILLIS = 1_000;

  /** A bulk waits for each new shard that it writes to, so hundreds at once hold all writes. */
  public static final int MAX_ROLLOVERS_PER_TICK = 32;

  /** Bounds the generations that a stream gets because of its placement group. */
  private static final long MIN_REGROUP_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /**
   * As many such rollovers in that interval end the relief of bursts; a retry window holds nine
   * generations. Other rollovers do not count, or a backfill would leave a burst unrelieved.
   */
  private static final int MAX_BURST_ROLLOVERS = 4;

  /** The running times of those rollovers in the last interval, by stream. */
  private final Map<String, List<Long>> regroupMillis = new HashMap<>();

  private final Interval streamInterval = new Interval(STREAM_INTERVAL_MILLIS);

  /** The first stream of the next tick, or empty if the last pass over the streams is complete. */
  private String resumeStream = "";

  private int rolloverCount;

  public void runIfDue(Transaction transaction, long nowMillis) {
    if ((resumeStream.isEmpty() && !streamInterval.isDue(transaction.getRunningMillis()))
        || transaction.isCatalogBlocked()) {
      return;
    }
    if (resumeStream.isEmpty()) {
      transaction.runAtomically(nowMillis, _ -> transaction.getSamples().planForBurst(transaction));
    }
    var policies = new LifecyclePolicies(transaction.getState());
    Collection<StreamInfo> streams =
        transaction.getState().streams().tailMap(resumeStream).values();
    resumeStream = "";
    rolloverCount = 0;
    long expiredMillis = transaction.getRunningMillis() - MIN_REGROUP_INTERVAL_MILLIS;
    regroupMillis.values().forEach(times -> times.removeIf(millis -> millis <= expiredMillis));
    regroupMillis.values().removeIf(List::isEmpty);
    for (StreamInfo stream : streams) {
      if (rolloverCount == MAX_ROLLOVERS_PER_TICK) {
        resumeStream = stream.getName();
        break;
      }
      try {
        transaction.runAtomically(nowMillis, _ -> rollOverIfDue(transaction, policies, stream));
      } catch (ConvoyException failure) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "lifecycle of stream [{0}] failed: {1}",
            stream.getName(),
            failure.getReason());
      }
    }
  }

  private void rollOverIfDue(
      Transaction transaction, LifecyclePolicies policies, StreamInfo stream) {
    IndexInfo writeIndex = transaction.getWriteIndex(stream);
    if (writeIndex.hasFollow()) {
      return;
    }
    List<ShardPlacement> shards = transaction.listShards(writeIndex);
    List<ShardSample> samples =
        shards.stream().map(shard -> transaction.getSamples().getSample(shard.getKey())).toList();
    if (needsHealthyNodes(transaction, writeIndex, shards)) {
      Streams.appendWriteIndex(transaction, stream);
      recordEarlyRollover(transaction, writeIndex, "a write shard has lost its majority");
    } else if (policies
        .getPolicy(writeIndex)
        .isRolloverDue(
            transaction.getRunningMillis() - RunningTime.getCreatedMillis(writeIndex), samples)) {
      Streams.appendWriteIndex(transaction, stream);
      rolloverCount++;
    } else if (needsRegrouping(transaction, writeIndex) || relievesBurst(transaction, stream)) {
      String reason = describeRegrouping(transaction, writeIndex);
      regroupMillis
          .computeIfAbsent(stream.getName(), _ -> new ArrayList<>())
          .add(transaction.getRunningMillis());
      Streams.appendWriteIndex(transaction, stream);
      Indices.checkLiveShardLimit(transaction);
      recordEarlyRollover(transaction, writeIndex, reason);
      rolloverCount++;
    }
  }

  private static void recordEarlyRollover(
      Transaction transaction, IndexInfo previous, String reason) {
    StreamInfo stream = requireNonNull(transaction.getState().streams().get(previous.getStream()));
    PlacementLog.recordEarlyRollover(
        transaction, previous, transaction.getWriteIndex(stream), reason);
  }

  private static String describeRegrouping(Transaction transaction, IndexInfo writeIndex) {
    PlacementGroups groups = transaction.getSamples().getGroups(transaction);
    if (groups.relievesBurst(writeIndex)) {
      return "a burst or a backlog in groups " + groups.getBurstGroups();
    }
    return groups.isOverloaded(writeIndex)
        ? "the group takes over twice target_shard_write_rate"
        : "the stream is not on the replica sets of its group";
  }

  /** A stream that takes no writes costs bulks nothing, wherever it is. */
  private boolean needsRegrouping(Transaction transaction, IndexInfo writeIndex) {
    ShardSamples samples = transaction.getSamples();
    return samples.getRates().isWritten(writeIndex.getStream())
        && !regroupMillis.containsKey(writeIndex.getStream())
        && (transaction.getReplicaSets().isApartFromGroup(transaction, writeIndex)
            || samples.getGroups(transaction).isOverloaded(writeIndex));
  }

  private boolean relievesBurst(Transaction transaction, StreamInfo stream) {
    ShardSamples samples = transaction.getSamples();
    return samples.getRates().isWritten(stream.getName())
        && samples.getGroups(transaction).relievesBurst(transaction.getWriteIndex(stream))
        && regroupMillis.getOrDefault(stream.getName(), List.of()).size() < MAX_BURST_ROLLOVERS;
  }

  /** Returns whether a write shard has lost its majority while a new shard would have one. */
  private static boolean needsHealthyNodes(
      Transaction transaction, IndexInfo index, List<ShardPlacement> shards) {
    Topology topology = transaction.getTopology();
    if (shards.stream()
        .allMatch(
            shard ->
                topology.hasLiveMajority(shard.getVotersList())
                    && (shard.getOutgoingVotersCount() == 0
                        || topology.hasLiveMajority(shard.getOutgoingVotersList())))) {
      return false;
    }
    int voterCount = topology.getDesiredVoterCount(index);
    List<String> liveVoters = new ArrayList<>();
    while (liveVoters.size() <= voterCount / 2) {
      String node = Allocator.selectVoter(transaction, liveVoters, voterCount, topology::isAlive);
      if (node == null) {
        return false;
      }
      liveVoters.add(node);
    }
    return true;
  }
}
