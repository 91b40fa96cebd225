package dev.convoy.server.write;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.model.ClusterState;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.server.copy.ShardService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a {@link PrimaryWarmUp} the latest events of the write shards whose writes this node may
 * have to take over: as a backup in the leader cluster, or as a primary in a follower. Such a node
 * may coordinate no bulk. See journal/cold-primaries.md.
 */
record ReplicatedEventSampler(
    Function<ShardId, ShardService.@Nullable LocalCopy> findCopy, PrimaryWarmUp warmUp) {
  static final int MIN_EVENTS_PER_SHARD = 50;
  static final int MAX_EVENTS_PER_SHARD = 500;

  /** Primaries that hold this many operations have warmed the code up by themselves. */
  static final long WARM_OPERATION_COUNT = 100_000;

  private static final int MAX_SHARD_COUNT = 16;
  private static final int MAX_LOG_BYTES_PER_SHARD = 128 << 10;

  /** A bulk brings few events for most of its shards. */
  private static final int MAX_ITEMS_PER_WRITE = 8;

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedEventSampler.class);

  void offerSample(ClusterState state) {
    List<ShardService.LocalCopy> sources = new ArrayList<>();
    long ledOperationCount = 0;
    for (IndexInfo index : Streams.listWriteIndices(state)) {
      for (int shard = 0; shard < index.getShardCount(); shard++) {
        ShardService.LocalCopy copy = findCopy.apply(new ShardId(index.getUuid(), shard));
        if (copy == null) {
          continue;
        }
        long end = copy.getIndex().getAppliedEnd();
        if (copy.isActivePrimary() && !index.hasFollow()) {
          ledOperationCount += end - copy.getInitialEnd();
        } else if (copy.isActivePrimary() == index.hasFollow() && end >= MIN_EVENTS_PER_SHARD) {
          sources.add(copy);
        }
      }
    }
    if (ledOperationCount >= WARM_OPERATION_COUNT) {
      warmUp.finish();
      return;
    }
    Collections.shuffle(sources);
    sources.stream().limit(MAX_SHARD_COUNT).forEach(this::offerLatestEvents);
  }

  private void offerLatestEvents(ShardService.LocalCopy copy) {
    try {
      List<WriteItem> items = readLatestEvents(copy.getIndex());
      List<ShardWrite> writes = new ArrayList<>();
      for (int start = 0, end; start < items.size(); start = end) {
        end = Math.min(items.size(), start + 1 + writes.size() % MAX_ITEMS_PER_WRITE);
        writes.add(
            new ShardWrite(
                copy.getShardId(),
                1,
                new RequestId(1, end),
                ShardWrite.FIRST_ATTEMPT,
                items.subList(start, end)));
      }
      warmUp.offerWrites(writes);
    } catch (IOException | RuntimeException | InternalError failure) {
      LOGGER.debug("the warm-up skips shard {}", copy.getShardId(), failure);
    }
  }

  /** A snapshot would count as a search, and make a backup build the columns that it omits. */
  private static List<WriteItem> readLatestEvents(ShardIndex index) throws IOException {
    Collection<String> ids;
    try (RecordSnapshot records = index.acquireRecords()) {
      long start = Math.max(0, records.getLineage().getEnd() - MAX_EVENTS_PER_SHARD);
      ids = records.listIds(start, MAX_LOG_BYTES_PER_SHARD).idsBySeqNo().values();
    }
    List<WriteItem> items = new ArrayList<>();
    int byteCount = 0;
    for (String id : ids) {
      ShardSnapshot.StoredDocument document = index.findDocument(id);
      if (document != null) {
        byte[] source = document.source();
        byteCount += source.length;
        if (byteCount > PrimaryWarmUp.MAX_SAMPLE_BYTES / 4) {
          break;
        }
        long condition = WriteItem.UNCONDITIONAL;
        items.add(
            new WriteItem(
                WriteItem.Type.CREATE, null, condition, condition, source, 0, source.length));
      }
    }
    return items;
  }
}
