package dev.convoy.server.write;

import dev.convoy.index.ShardWriter;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.packing.RecordPacker;
import dev.convoy.model.ClusterState;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.write.ShardWrite;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles a primary's code on a node that so far only coordinates or replicates writes. It copies
 * a few of them, and validates, applies and packs those repeatedly in shards that exist only in
 * memory. Cold code takes four times the CPU time, which saturates a new primary. See
 * journal/cold-primaries.md. Thread-safe.
 */
final class PrimaryWarmUp {
  /** How long writes are collected before they are replayed and dropped. */
  static final Duration SAMPLE_DURATION = Duration.ofSeconds(10);

  static final int TOTAL_ITEM_COUNT = 400_000;

  /** A few events would leave the branches of all others uncompiled. */
  static final int MAX_PASSES_PER_SAMPLE = 48;

  static final int MAX_SAMPLE_BYTES = 2 << 20;
  private static final int MAX_TOTAL_BYTES = 256 << 20;
  private static final int MAX_SHARD_COUNT = 4;

  /** Then new shards start, whose branches a rollover needs. */
  private static final int PASSES_PER_SHARD = 8;

  private static final Path UNUSED_DIRECTORY = Path.of("unused");
  private static final Logger LOGGER = LoggerFactory.getLogger(PrimaryWarmUp.class);

  private final Supplier<ClusterState> getState;
  private final BooleanSupplier isDeferred;
  private final Executor delayedExecutor;
  private volatile boolean isFinished;

  // Guarded by this.
  private final List<byte[]> requests = new ArrayList<>();
  private int sampleBytes;

  // Confined to the executor.
  private long replayedItemCount;
  private long loggedItemCount;
  private long replayedBytes;

  private record ScratchShard(IndexInfo index, ShardEngine engine, ShardWriter writer) {}

  /**
   * {@code delayedExecutor} runs one task at a time, {@link #SAMPLE_DURATION} late. A replay ends
   * early once {@code isDeferred}, and a later sample makes up for it.
   */
  PrimaryWarmUp(
      Supplier<ClusterState> getState, BooleanSupplier isDeferred, Executor delayedExecutor) {
    this.getState = getState;
    this.isDeferred = isDeferred;
    this.delayedExecutor = delayedExecutor;
  }

  /** Takes the writes of one request, which this node need not have executed. */
  void offerWrites(List<ShardWrite> writes) {
    if (!isFinished) {
      addSample(writes);
    }
  }

  /** Ends the warm-up, because real writes do the same or the node stops. */
  void finish() {
    isFinished = true;
  }

  boolean isFinished() {
    return isFinished;
  }

  long getLoggedItemCount() {
    return loggedItemCount;
  }

  private synchronized void addSample(List<ShardWrite> writes) {
    List<ShardWrite> additions =
        writes.stream()
            .filter(
                write ->
                    write.items().stream()
                        .allMatch(item -> item.onlyAdds() && !item.isSourceOmitted()))
            .toList();
    long sourceBytes =
        additions.stream()
            .flatMap(write -> write.items().stream())
            .mapToLong(WriteItem::sourceLength)
            .sum();
    if (sourceBytes > 0 && sampleBytes + sourceBytes <= MAX_SAMPLE_BYTES) {
      byte[] request = ShardWriteCodec.encodeRequest(additions);
      sampleBytes += request.length;
      requests.add(request);
      if (requests.size() == 1) {
        delayedExecutor.execute(this::replaySample);
      }
    }
  }

  private synchronized List<byte[]> takeSample() {
    List<byte[]> sample = List.copyOf(requests);
    requests.clear();
    sampleBytes = 0;
    return sample;
  }

  private void replaySample() {
    List<byte[]> sample = takeSample();
    try {
      for (int pass = 0; pass < MAX_PASSES_PER_SAMPLE && mayReplay(); pass += PASSES_PER_SHARD) {
        replayInNewShards(sample);
      }
    } catch (IOException | RuntimeException failure) {
      LOGGER.info("the warm-up of the primary's code ends early: {}", failure.toString());
      finish();
    }
  }

  private boolean mayReplay() {
    return !isFinished && !isDeferred.getAsBoolean();
  }

  /** Streams with the same mapping share a shard, so that it sees varied values. */
  private void replayInNewShards(List<byte[]> sample) throws IOException {
    Map<String, ScratchShard> shardsByMapping = new HashMap<>();
    var packer = new RecordPacker();
    try {
      for (int pass = 0; pass < PASSES_PER_SHARD && mayReplay(); pass++) {
        for (byte[] request : sample) {
          for (ShardWrite write : ShardWriteCodec.decodeRequest(request)) {
            IndexInfo index = getState.get().findIndex(write.shardId().indexUuid());
            if (index != null && shardsByMapping.size() < MAX_SHARD_COUNT) {
              shardsByMapping.computeIfAbsent(index.getMappingJson(), _ -> createShard(index));
            }
            ScratchShard shard = index == null ? null : shardsByMapping.get(index.getMappingJson());
            if (shard != null) {
              replayWrite(write, shard, packer);
            }
            replayedItemCount += write.items().size();
          }
          var _ = packer.finishBlock();
          packer = packer.isFull() ? packer.createSuccessor() : packer;
          replayedBytes += request.length;
        }
        if (replayedItemCount >= TOTAL_ITEM_COUNT || replayedBytes >= MAX_TOTAL_BYTES) {
          finish();
        }
      }
    } finally {
      for (ScratchShard shard : shardsByMapping.values()) {
        shard.engine.close();
      }
    }
  }

  private static ScratchShard createShard(IndexInfo index) {
    var shardId = new ShardId(index.getUuid(), 0);
    ShardEngine engine =
        ShardEngine.createEmpty(
            UNUSED_DIRECTORY,
            shardId,
            shardId,
            new EngineResources(Long.MAX_VALUE, Long.MAX_VALUE));
    ShardWriter writer = engine.openWriter(1, 1);
    writer.setFeatureLevel(FeatureLevel.SAFETY_RULES);
    return new ScratchShard(index, engine, writer);
  }

  private void replayWrite(ShardWrite write, ScratchShard shard, RecordPacker packer)
      throws IOException {
    if (shard.writer.prepare(write.requestId(), write.items(), shard.index)
            instanceof ShardWriter.Prepared(RecordBatch record, _)
        && record != null) {
      shard.engine.apply(record);
      loggedItemCount += record.operationCount();
      RecordDecoder decoder = shard.engine.findLoadedDecoder();
      if (decoder != null) {
        packer.addBatch(record.openCursor(), decoder);
      }
    }
  }
}
