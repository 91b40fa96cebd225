package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest measurements of each shard, and what is derived from one window of them. They live in
 * the Raft leader's memory only.
 */
public final class ShardSamples {
  private static final long RATE_WINDOW_MILLIS = 30_000;
  private static final long NEW_INDEX_MILLIS = 5_000;

  private final Map<ShardId, ShardSample> latestSamples = new HashMap<>();
  private final Set<ShardId> staleShards = new HashSet<>();
  private final Map<Long, Long> operationsByIndex = new TreeMap<>();
  private final Map<Long, Long> searchesByIndex = new TreeMap<>();
  private final Map<Long, Long> lateWriteTimes = new HashMap<>();
  private final PlacementGroups.PeakRates peaks = new PlacementGroups.PeakRates();
  private final NodeLoads nodeLoads = new NodeLoads();
  private final StartingNodes startingNodes = new StartingNodes();
  private final PlacementLog placementLog = new PlacementLog();
  private final BurstDetector bursts = new BurstDetector();
  private @Nullable Long windowStartMillis;
  private StreamRates rates = new StreamRates(null, ClusterState.EMPTY, Map.of(), Map.of(), 0, 1);
  private @Nullable PlacementGroups groups;
  private @Nullable WriteLoad writeLoad;

  public void record(Transaction transaction, Collection<ShardSample> samples) {
    ClusterState state = transaction.getState();
    long nowMillis = transaction.getRunningMillis();
    long streamOperationCount = 0;
    for (ShardSample sample : samples) {
      ShardId shardId = ShardId.fromKey(sample.getKey());
      ShardPlacement shard = state.shards().get(shardId);
      if (shard == null) {
        continue;
      }
      transaction.getCounts().setSize(shard, sample.getSizeBytes());
      ShardSample previous = latestSamples.put(shardId, sample);
      IndexInfo index = transaction.getIndex(shardId.indexUuid());
      if (previous != null && sample.getEnd() > previous.getEnd()) {
        operationsByIndex.merge(
            shardId.indexUuid(), sample.getEnd() - previous.getEnd(), Long::sum);
        if (!index.hasFollow() && RunningTime.isRolledOver(index)) {
          lateWriteTimes.put(index.getUuid(), nowMillis);
        }
      }
      if (!index.hasFollow() && !index.getStream().isEmpty() && !RunningTime.isRolledOver(index)) {
        bursts.recordEnd(shardId, sample.getEnd(), nowMillis);
      }
      if (!index.hasFollow() && !index.getStream().isEmpty()) {
        streamOperationCount += countNewOperations(index, previous, sample, nowMillis);
      }
      if (sample.getStale()) {
        staleShards.add(shardId);
      } else {
        staleShards.remove(shardId);
      }
    }
    bursts.recordOperations(streamOperationCount, nowMillis);
    if (windowStartMillis == null || nowMillis < windowStartMillis) {
      startWindow(nowMillis);
    } else if (nowMillis - windowStartMillis >= RATE_WINDOW_MILLIS) {
      rates =
          new StreamRates(
              rates,
              state,
              operationsByIndex,
              searchesByIndex,
              windowStartMillis,
              (nowMillis - windowStartMillis) / 1e3);
      groups = null;
      writeLoad = null;
      startWindow(nowMillis);
    }
  }

  /** The first sample of an old index, as a new Raft leader gets it, shows no recent operation. */
  private static long countNewOperations(
      IndexInfo index, @Nullable ShardSample previous, ShardSample sample, long nowMillis) {
    if (previous != null) {
      return Math.max(0, sample.getEnd() - previous.getEnd());
    }
    return nowMillis - RunningTime.getCreatedMillis(index) < NEW_INDEX_MILLIS ? sample.getEnd() : 0;
  }

  /** Replaces the plan at once, without waiting for the window's end, if a group is overloaded. */
  public void planForBurst(Transaction transaction) {
    BurstDetector.Burst burst = bursts.findBurst(transaction, nodeLoads);
    if (burst != null) {
      rates = new StreamRates(rates, burst.streamRates());
      groups = new PlacementGroups(transaction, rates, peaks, burst);
      writeLoad = null;
      startWindow(transaction.getRunningMillis());
    }
  }

  /** Records that an election replaces the failed primary of {@code shard}. */
  void recordFailover(Transaction transaction, ShardPlacement shard) {
    IndexInfo index = transaction.getState().unfrozenIndices().get(shard.getKey().getIndexUuid());
    if (index != null && !RunningTime.isRolledOver(index) && rates.isWritten(index.getStream())) {
      bursts.recordFailover(transaction.getRunningMillis());
    }
  }

  public void recordSearches(Map<Long, Long> countsByIndexUuid) {
    countsByIndexUuid.forEach((uuid, count) -> searchesByIndex.merge(uuid, count, Long::sum));
  }

  /** Returns the number of shards that have a sample. */
  int getSampleCount() {
    return latestSamples.size();
  }

  public void remove(ShardId shardId) {
    latestSamples.remove(shardId);
    staleShards.remove(shardId);
    lateWriteTimes.remove(shardId.indexUuid());
  }

  /**
   * Returns, by index UUID, the running time at which a rolled-over generation was last seen to
   * grow. The caller may remove entries.
   */
  public Map<Long, Long> getLateWriteTimes() {
    return lateWriteTimes;
  }

  /** Returns an all-zero sample for a shard that has not been measured. */
  public ShardSample getSample(ShardKey key) {
    return latestSamples.getOrDefault(ShardId.fromKey(key), ShardSample.getDefaultInstance());
  }

  public boolean hasStaleShard() {
    return !staleShards.isEmpty();
  }

  public NodeLoads getNodeLoads() {
    return nodeLoads;
  }

  StartingNodes getStartingNodes() {
    return startingNodes;
  }

  public PlacementLog getPlacementLog() {
    return placementLog;
  }

  public StreamRates getRates() {
    return rates;
  }

  public PlacementGroups getGroups(Transaction transaction) {
    if (groups == null) {
      groups = new PlacementGroups(transaction, rates, peaks, BurstDetector.Burst.NONE);
    }
    return groups;
  }

  WriteLoad getWriteLoad(Transaction transaction) {
    if (writeLoad == null) {
      writeLoad = new WriteLoad(transaction, rates, getGroups(transaction));
    }
    return writeLoad;
  }

  private void startWindow(long nowMillis) {
    windowStartMillis = nowMillis;
    operationsByIndex.clear();
    searchesByIndex.clear();
  }
}
