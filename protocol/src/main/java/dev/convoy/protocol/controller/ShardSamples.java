package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardSample;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest measurements of each shard. They live in the Raft leader's memory only. */
final class ShardSamples {
  private static final long RATE_WINDOW_MILLIS = 30_000;

  private final Map<ShardId, ShardSample> latestSamples = new HashMap<>();
  private final Set<ShardId> staleShards = new HashSet<>();
  private final Map<ShardId, Long> operationsInWindow = new TreeMap<>();
  private @Nullable Long windowStartMillis;
  private @Nullable WriteLoad writeLoad;

  void record(ClusterState state, Collection<ShardSample> samples, long nowMillis) {
    for (ShardSample sample : samples) {
      ShardId shardId = ShardId.fromKey(sample.getKey());
      if (!state.shards().containsKey(shardId)) {
        continue;
      }
      ShardSample previous = latestSamples.put(shardId, sample);
      if (previous != null && sample.getEnd() > previous.getEnd()) {
        operationsInWindow.merge(shardId, sample.getEnd() - previous.getEnd(), Long::sum);
      }
      if (sample.getStale()) {
        staleShards.add(shardId);
      } else {
        staleShards.remove(shardId);
      }
    }
    if (windowStartMillis == null || nowMillis < windowStartMillis) {
      startWindow(nowMillis);
    } else if (nowMillis - windowStartMillis >= RATE_WINDOW_MILLIS) {
      writeLoad = new WriteLoad(state, operationsInWindow, (nowMillis - windowStartMillis) / 1e3);
      startWindow(nowMillis);
    }
  }

  void remove(ShardId shardId) {
    latestSamples.remove(shardId);
    staleShards.remove(shardId);
  }

  /** Returns an all-zero sample for a shard that has not been measured. */
  ShardSample getSample(ShardKey key) {
    return latestSamples.getOrDefault(ShardId.fromKey(key), ShardSample.getDefaultInstance());
  }

  boolean hasStaleShard() {
    return !staleShards.isEmpty();
  }

  WriteLoad getWriteLoad(ClusterState state) {
    if (writeLoad == null) {
      writeLoad = new WriteLoad(state, Map.of(), 1);
    }
    return writeLoad;
  }

  private void startWindow(long nowMillis) {
    windowStartMillis = nowMillis;
    operationsInWindow.clear();
  }
}
