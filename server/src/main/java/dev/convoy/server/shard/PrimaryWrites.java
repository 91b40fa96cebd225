package dev.convoy.server.shard;

import dev.convoy.index.ShardWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.PutMapping;
import dev.convoy.server.copy.ShardWrite;
import dev.convoy.server.copy.ShardWriteResponse;
import dev.convoy.server.copy.WriterTask;
import dev.convoy.server.http.RestErrors;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates, logs and acknowledges client writes during one writable period of a primary. */
final class PrimaryWrites {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrimaryWrites.class);
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WRITER_CHECK_INTERVAL = Duration.ofSeconds(15);
  private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;
  private static final int MAX_MAPPING_UPDATES = 100;

  private final ShardContext context;
  private final HostedCopy copy;
  private final long epoch;
  private final long term;
  private final long inheritedEnd;
  private final AtomicLong uncommittedBytes = new AtomicLong();
  private volatile boolean stopped;

  // Guarded by the copy's writer lock.
  private final RetryDetector retryDetector;
  private @Nullable ShardWriter writer;
  private boolean wasWriterUsed;

  // Confined to the protocol loop.
  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>(1);
  private long committedEnd;

  private record PendingWrite(
      @Nullable RecordBatch record,
      long end,
      List<WriteResult> results,
      Consumer<ShardWriteResponse> responder) {}

  PrimaryWrites(ShardContext context, HostedCopy copy, long term, long inheritedEnd) {
    this.context = context;
    this.copy = copy;
    this.epoch = context.protocol.getState().cluster().getEpoch();
    this.term = term;
    this.inheritedEnd = inheritedEnd;
    this.retryDetector = new RetryDetector(copy.getIndex(), copy.retriedRequests);
    // Runs after the copy has published this object.
    context.loop.enqueue(() -> context.activationWaiters.onActivated(copy.getShardId()));
  }

  /** Runs on a worker. The caller wakes the protocol loop afterwards. */
  void submit(
      ShardWrite write,
      WriterTask task,
      Consumer<ShardWriteResponse> responder,
      int mappingUpdateCount) {
    if (write.term() != term || !context.metadata.hasWriteLease()) {
      responder.accept(new ShardWriteResponse.Retry(false));
    } else if (copy.getAppliedEnd() < inheritedEnd) {
      // Validation must see the inherited records.
      resubmitAfter(copy.waitUntilApplied(inheritedEnd, APPLY_TIMEOUT), write, task, responder, 0);
    } else if (context.memory.isOverloaded() || uncommittedBytes.get() > MAX_UNCOMMITTED_BYTES) {
      // A 429 tells the client that nothing was stored, which a retry cannot promise.
      responder.accept(
          write.retryFromSeqNo() == ShardWrite.FIRST_ATTEMPT
              ? new ShardWriteResponse.Failed(
                  ConvoyException.overloaded(
                      "node [" + context.nodeName + "] has too many writes in memory"))
              : new ShardWriteResponse.Retry(false));
    } else {
      copy.writerLock.lock();
      try {
        prepare(write, task, responder, mappingUpdateCount);
      } catch (ConvoyException refusal) {
        responder.accept(
            stopped ? new ShardWriteResponse.Retry(true) : new ShardWriteResponse.Failed(refusal));
      } catch (IOException | RuntimeException failure) {
        copy.reportFailure(failure);
        responder.accept(
            new ShardWriteResponse.Failed(
                ConvoyException.shardUnavailable("the primary failed: " + failure)));
      } finally {
        copy.writerLock.unlock();
      }
    }
  }

  /**
   * Releases the writer if it was unused since the previous call. It holds up to a few megabytes of
   * dictionaries, and most primaries belong to generations that were rolled over.
   */
  boolean tryReleaseWriter() {
    copy.writerLock.lock();
    try {
      // A new writer continues from the index, so every prepared record must have reached it.
      boolean isApplied = writer == null || writer.getPreparedEnd() == copy.getAppliedEnd();
      boolean isReleasable = stopped || (isApplied && !wasWriterUsed);
      wasWriterUsed = false;
      if (isReleasable) {
        writer = null;
        retryDetector.removeAppliedRecords();
      }
      return isReleasable;
    } finally {
      copy.writerLock.unlock();
    }
  }

  void acknowledge(long newCommittedEnd) {
    committedEnd = newCommittedEnd;
    while (!pendingWrites.isEmpty() && pendingWrites.getFirst().end <= committedEnd) {
      PendingWrite write = pendingWrites.removeFirst();
      if (write.record != null) {
        uncommittedBytes.addAndGet(-write.record.bytes().length);
      }
      // The lease is checked after the commit, so no other region can have been promoted before it.
      write.responder.accept(
          context.metadata.hasWriteLease()
              ? new ShardWriteResponse.Committed(write.results, committedEnd)
              : new ShardWriteResponse.Retry(true));
    }
  }

  void stop() {
    stopped = true;
    while (!pendingWrites.isEmpty()) {
      pendingWrites.removeFirst().responder.accept(new ShardWriteResponse.Retry(true));
    }
  }

  private void prepare(
      ShardWrite write,
      WriterTask task,
      Consumer<ShardWriteResponse> responder,
      int mappingUpdateCount)
      throws IOException {
    // After a later stop, the index may apply another primary's records during the validation.
    // The loop then discards its results.
    if (stopped || copy.applier.isStopped() || retryDetector.isOvertakenByRetry(write)) {
      responder.accept(new ShardWriteResponse.Retry(true));
      return;
    }
    // Read under the lock, so that no write misses a rollover that an earlier one has seen. A state
    // with this term precedes the next term, so the next primary knows that rollover too.
    ClusterState state = context.metadata.getState();
    IndexInfo index = state.indices().get(write.shardId().indexUuid());
    if (index == null
        || (index.getRolledOverMillis() != 0
            && Objects.requireNonNull(state.shards().get(write.shardId())).getTerm() != term)) {
      responder.accept(new ShardWriteResponse.Retry(false));
      return;
    }
    if (index.getRolledOverMillis() == 0 && hasOmittedSource(write)) {
      // The coordinator knows of a rollover that this node has yet to see.
      responder.accept(new ShardWriteResponse.Retry(false));
      return;
    }
    if (writer == null) {
      writer = copy.getIndex().openWriter(epoch, term);
      scheduleWriterCheck();
    }
    wasWriterUsed = true;
    RecordBatch original = retryDetector.findOriginal(write, epoch);
    if (original != null) {
      List<WriteResult> results = writer.recoverResults(original, write.items());
      enqueue(new PendingWrite(null, writer.getPreparedEnd(), results, responder));
      return;
    }
    switch (task.prepare(writer, index)) {
      case ShardWriter.Prepared prepared ->
          enqueue(
              new PendingWrite(
                  prepared.record(),
                  writer.getPreparedEnd(),
                  prepared.results(),
                  requiresConfirmation(prepared) ? requireCurrentTerm(responder) : responder));
      case ShardWriter.MappingUpdateRequired(String mappingJson) ->
          resubmitAfter(
              updateMapping(index, mappingJson, mappingUpdateCount),
              write,
              task,
              responder,
              mappingUpdateCount + 1);
    }
  }

  private void scheduleWriterCheck() {
    CompletableFuture.delayedExecutor(
            WRITER_CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS, context.workers)
        .execute(
            () -> {
              if (!tryReleaseWriter()) {
                scheduleWriterCheck();
              }
            });
  }

  /**
   * Without a record, no majority vouches that this copy is still the primary. A deposed one would
   * report a no-op, a conflict or a missing document although its successor has changed that.
   */
  private static boolean requiresConfirmation(ShardWriter.Prepared prepared) {
    return prepared.record() == null
        && prepared.results().stream().anyMatch(PrimaryWrites::dependsOnDocument);
  }

  private static boolean hasOmittedSource(ShardWrite write) {
    for (WriteItem item : write.items()) {
      if (item.isSourceOmitted()) {
        return true;
      }
    }
    return false;
  }

  private static boolean dependsOnDocument(WriteResult result) {
    return !(result instanceof WriteResult.Failure(ConvoyException error))
        || error.hasCode(ErrorCode.DOCUMENT_MISSING)
        || error.hasCode(ErrorCode.VERSION_CONFLICT);
  }

  private Consumer<ShardWriteResponse> requireCurrentTerm(Consumer<ShardWriteResponse> responder) {
    return response -> {
      var _ =
          copy.confirmCommittedEnd()
              .whenComplete(
                  (_, failure) ->
                      responder.accept(
                          failure == null && !stopped
                              ? response
                              : new ShardWriteResponse.Retry(false)));
    };
  }

  /** Called under the lock, so that records reach the loop in sequence number order. */
  private void enqueue(PendingWrite write) {
    if (write.record != null) {
      retryDetector.addPreparedRecord(write.record);
      uncommittedBytes.addAndGet(write.record.bytes().length);
    }
    context.loop.enqueue(() -> append(write));
  }

  private void append(PendingWrite write) {
    if (stopped) {
      write.responder.accept(new ShardWriteResponse.Retry(false));
      return;
    }
    if (write.record != null) {
      context.protocol.getReplication().append(copy.getShardId(), write.record);
    }
    pendingWrites.add(write);
    acknowledge(committedEnd);
  }

  private CompletableFuture<?> updateMapping(IndexInfo index, String mappingJson, int updateCount) {
    if (updateCount >= MAX_MAPPING_UPDATES) {
      throw ConvoyException.illegalArgument(
          "the request needs more than " + MAX_MAPPING_UPDATES + " dynamic mapping updates");
    }
    PutMapping.Builder update =
        PutMapping.newBuilder()
            .addIndexUuids(index.getUuid())
            .setMappingJson(mappingJson)
            .setDynamic(true);
    return context.metadata.submit(Command.newBuilder().setPutMapping(update).build());
  }

  private void resubmitAfter(
      CompletableFuture<?> precondition,
      ShardWrite write,
      WriterTask task,
      Consumer<ShardWriteResponse> responder,
      int mappingUpdateCount) {
    var _ =
        precondition.whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                submit(write, task, responder, mappingUpdateCount);
                context.loop.wakeUp();
                return;
              }
              ConvoyException error = RestErrors.translate(failure);
              LOGGER.debug("a write to shard {} was not prepared", write.shardId(), error);
              responder.accept(
                  !error.isServerFailure()
                      ? new ShardWriteResponse.Failed(error)
                      : new ShardWriteResponse.Retry(false));
            },
            context.workers);
  }
}
