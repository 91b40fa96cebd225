package dev.convoy.server.shard;

import dev.convoy.index.ShardIndex;
import dev.convoy.model.RecordBatch;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.IORunnable;

/**
 * Moves committed records from the log to their copies' files during a boot, in bounded memory.
 * Only a full disk fails it: any other failure ends the work on one copy.
 */
final class BootFlusher {
  private final ShardContext context;
  private final Map<Long, ShardIndex> indicesByCopyId;
  private final Map<Long, String> failures = new HashMap<>();
  private final Set<Long> unflushedCopyIds = new HashSet<>();
  private long unflushedBytes;

  /** Ignores the records of a copy that is not in {@code indicesByCopyId}. */
  BootFlusher(ShardContext context, Map<Long, ShardIndex> indicesByCopyId) {
    this.context = context;
    this.indicesByCopyId = indicesByCopyId;
  }

  /** Returns, by copy id, why records could not be applied or flushed. */
  Map<Long, String> getFailures() {
    return failures;
  }

  /** Ignores records that are applied already or follow a gap. */
  void applyRecords(RecoveredCopy copy, List<RecordBatch> batches) {
    ShardIndex index = indicesByCopyId.get(copy.getCopyId());
    for (RecordBatch batch : batches) {
      long start = index == null ? -1 : index.getAppliedEnd();
      if (index == null || start >= batch.end() || batch.findOffset(start) < 0) {
        continue;
      }
      unflushedCopyIds.add(copy.getCopyId());
      long previousBytes = index.getUnflushedBytes();
      runStep(copy.getCopyId(), () -> index.apply(batch.slice(start, batch.end())));
      unflushedBytes += Math.max(0, index.getUnflushedBytes() - previousBytes);
      if (index.shouldFlush() || unflushedBytes > context.budgets.tailFlushBytes) {
        flushCopies();
      }
    }
  }

  void flushCopies() {
    for (long copyId : unflushedCopyIds) {
      ShardIndex index = indicesByCopyId.get(copyId);
      if (index != null) {
        runStep(copyId, index::flush);
      }
    }
    unflushedCopyIds.clear();
    unflushedBytes = 0;
  }

  private void runStep(long copyId, IORunnable step) {
    if (failures.containsKey(copyId)) {
      return;
    }
    try {
      step.run();
    } catch (IOException | RuntimeException | InternalError failure) {
      if (context.directory.isFullDisk(failure)) {
        throw new UncheckedIOException(new IOException(failure));
      }
      failures.put(copyId, failure.toString());
    }
  }
}
