package dev.convoy.server.write;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.write.DryRunValidation;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.NodeExecutors;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a follower's primaries validate some of the events that they follow, once per process. A
 * promotion would otherwise send them the whole write load while that code is still interpreted.
 * See journal/takeover.md.
 */
public final class TakeoverWarmUp implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TakeoverWarmUp.class);
  private static final int STEP_COUNT = 200;
  private static final int MIN_EVENTS_PER_STEP = 50;
  private static final int MAX_EVENTS_PER_STEP = 500;
  private static final int MAX_BYTES_PER_STEP = 1 << 20;
  private static final Duration STEP_DELAY = Duration.ofMillis(100);
  private static final Duration IDLE_DELAY = Duration.ofSeconds(10);

  private final MetadataService metadata;
  private final ShardService shards;
  private final ScheduledExecutorService scheduler;

  // Confined to the scheduler's thread.
  private int stepCount;
  private long eventCount;

  private record Source(IndexInfo index, ShardService.LocalCopy copy) {}

  public TakeoverWarmUp(MetadataService metadata, ShardService shards, NodeExecutors executors) {
    this.metadata = metadata;
    this.shards = shards;
    scheduler = executors.createScheduler("write-warm-up");
  }

  public void start() {
    scheduleStep(IDLE_DELAY);
  }

  /** An interrupt would close the files of the copy that a step reads. */
  @Override
  public void close() {
    scheduler.shutdown();
  }

  private void scheduleStep(Duration delay) {
    var _ = scheduler.schedule(this::runStep, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void runStep() {
    List<Source> sources = listSources(metadata.getState());
    if (sources.isEmpty()) {
      scheduleStep(IDLE_DELAY);
      return;
    }
    Source source = sources.get(stepCount % sources.size());
    try {
      eventCount += DryRunValidation.validateSources(source.index, readLatestEvents(source.copy));
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("the warm-up skips shard {}", source.copy.getShardId(), failure);
    }
    if (++stepCount < STEP_COUNT) {
      scheduleStep(STEP_DELAY);
    } else {
      LOGGER.info("validated {} followed events to prepare for a promotion", eventCount);
      close();
    }
  }

  private List<Source> listSources(ClusterState state) {
    List<Source> sources = new ArrayList<>();
    for (IndexInfo index : Streams.listWriteIndices(state)) {
      for (int shard = 0; index.hasFollow() && shard < index.getShardCount(); shard++) {
        ShardService.LocalCopy copy = shards.findCopy(new ShardId(index.getUuid(), shard));
        if (copy != null
            && copy.isActivePrimary()
            && copy.getIndex().getAppliedEnd() >= MIN_EVENTS_PER_STEP) {
          sources.add(new Source(index, copy));
        }
      }
    }
    return sources;
  }

  private static List<byte[]> readLatestEvents(ShardService.LocalCopy copy) throws IOException {
    List<byte[]> events = new ArrayList<>();
    try (ShardSnapshot snapshot = copy.getIndex().acquireSnapshot()) {
      long byteCount = 0;
      for (long seqNo = Math.max(0, snapshot.getEnd() - MAX_EVENTS_PER_STEP);
          seqNo < snapshot.getEnd() && byteCount < MAX_BYTES_PER_STEP;
          seqNo++) {
        events.add(snapshot.readDocument(seqNo).source());
        byteCount += events.getLast().length;
      }
    }
    return events;
  }
}
