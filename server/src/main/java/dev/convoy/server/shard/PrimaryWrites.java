package dev.convoy.server.shard;

import dev.convoy.index.ShardWriter;
import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RunningTime;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.PutMapping;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.catalog.FieldTypeConflicts;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.write.AcknowledgementQueue;
import dev.convoy.protocol.write.RetryDetector;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.protocol.write.WriteAdmission;
import dev.convoy.server.copy.WriterTask;
import dev.convoy.server.http.RestErrors;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the write protocol of a primary on its node's threads, during one writable period. Workers
 * validate under the copy's writer lock, and the protocol loop logs and acknowledges.
 */
final class PrimaryWrites {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrimaryWrites.class);
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WRITER_CHECK_INTERVAL = Duration.ofSeconds(15);
  private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;
  private static final int MAX_CATALOG_UPDATES = 100;
  private static final int MIN_ACCOUNTED_SOURCE_BYTES = 256 << 10;
  private static final int ESTIMATED_UPDATED_SOURCE_BYTES = 1 << 10;

  /** A smaller record may stay until the next write, or until the writer is released. */
  private static final int MIN_RELEASED_RECORD_BYTES = 4 << 10;

  /** A source of one-digit numbers reaches this. */
  private static final int MAX_PARSED_BYTES_PER_BYTE = 12;

  private final ShardContext context;
  private final HostedCopy copy;
  private final long epoch;
  private final long term;
  private final AtomicLong uncommittedBytes = new AtomicLong();
  private volatile boolean stopped;

  // Guarded by the copy's writer lock.
  private final PrimaryView view;
  private final WriteAdmission admission;
  private final RetryDetector retryDetector;
  private boolean isWriterCheckScheduled;
  private boolean isRecordReleaseScheduled;
  private long largeRecordEnd;
  private @Nullable MappingUpdate mappingUpdate;

  // Confined to the protocol loop.
  private final AcknowledgementQueue acknowledgements = new AcknowledgementQueue(new LoopHost());

  /** The origin of one write. */
  @FunctionalInterface
  interface Requester {
    /** Called once. */
    void respond(ShardWriteResponse response);

    /**
     * The write waits for the writer lock without a thread. {@code end} completes when it has the
     * lock, and in any case before the response.
     */
    default void onDeferred(CompletableFuture<?> end) {}
  }

  /** One write, across the catalog changes that it waits for. One thread at a time uses it. */
  private static final class Submission {
    final ShardWrite write;
    final WriterTask task;
    final Requester requester;
    private @Nullable CompletableFuture<Void> deferralEnd;
    int catalogUpdateCount;
    @Nullable MappingUpdate requestedUpdate;
    @Nullable RefusedMapping refusedMapping;

    Submission(ShardWrite write, WriterTask task, Requester requester) {
      this.write = write;
      this.task = task;
      this.requester = requester;
    }

    /** A deferral lasts across the attempts that find the lock taken again. */
    void beginDeferral() {
      if (deferralEnd == null) {
        deferralEnd = new CompletableFuture<>();
        requester.onDeferred(deferralEnd);
      }
    }

    void endDeferral() {
      if (deferralEnd != null) {
        deferralEnd.complete(null);
        deferralEnd = null;
      }
    }

    void respond(ShardWriteResponse response) {
      endDeferral();
      requester.respond(response);
    }
  }

  private record RefusedMapping(String json, ConvoyException error) {}

  /**
   * The shard's one dynamic mapping update. Writes to {@code ids} wait for it, since they could
   * invalidate a document whose fields it adds.
   *
   * @param revalidation completes once the write that requested it has been validated again
   * @param precedesRollover whether that write found a write index
   */
  private record MappingUpdate(
      Set<String> ids, CompletableFuture<?> revalidation, boolean precedesRollover) {}

  PrimaryWrites(ShardContext context, HostedCopy copy, long term, long inheritedEnd) {
    this.context = context;
    this.copy = copy;
    this.epoch = context.protocol.getState().cluster().getEpoch();
    this.term = term;
    this.view =
        new PrimaryView(
            copy.getIndex(), inheritedEnd, id -> context.terms.mayHoldId(copy.termCoverage, id));
    this.admission =
        new WriteAdmission(
            context.metadata.getState(),
            copy.getShardId(),
            term,
            view,
            context.metadata.getRequestLeases());
    this.retryDetector = new RetryDetector(view, epoch, copy.retriedRequests);
    IndexInfo index = context.metadata.getState().findIndex(copy.getShardId().indexUuid());
    if (term > 1 && index != null && Streams.isWriteIndex(context.metadata.getState(), index)) {
      context.takeoverGrace.recordTakeover(System.nanoTime());
    }
    // Runs after the copy has published this object.
    context.loop.execute(() -> context.activationWaiters.onActivated(copy.getShardId()));
  }

  /** Runs on a worker. The caller wakes the protocol loop afterwards. */
  void submit(ShardWrite write, WriterTask task, Requester requester) {
    submit(new Submission(write, task, requester));
  }

  /**
   * Releases the writer if it was unused since the previous call. It holds up to a few megabytes of
   * dictionaries, and most primaries belong to generations that were rolled over.
   */
  boolean tryReleaseWriter() {
    copy.writerLock.lock();
    try {
      isWriterCheckScheduled = !stopped && (view.pollWriterUsed() || !view.isApplied());
      if (!isWriterCheckScheduled) {
        view.discardWriter();
        mappingUpdate = null;
        retryDetector.removeAppliedRecords();
      }
      return !isWriterCheckScheduled;
    } finally {
      copy.writerLock.unlock();
    }
  }

  void acknowledge(long committedEnd) {
    acknowledgements.acknowledgeUpTo(committedEnd);
  }

  void onCommitStalled(Duration delay) {
    acknowledgements.onCommitStalled(delay);
  }

  void stop() {
    stopped = true;
    acknowledgements.stop();
  }

  private void submit(Submission submission) {
    ShardWrite write = submission.write;
    if (write.term() != term || !context.metadata.hasWriteLease() || acknowledgements.isStalled()) {
      submission.respond(new ShardWriteResponse.Retry(false));
      return;
    }
    if (context.memory.isOverloaded() || uncommittedBytes.get() > MAX_UNCOMMITTED_BYTES) {
      submission.respond(
          createRefusal(
              write,
              ConvoyException.overloaded(
                  "node [" + context.nodeName + "] has too many writes in memory")));
      return;
    }
    ShardPlacement placement = context.metadata.getState().shards().get(copy.getShardId());
    if (placement != null && context.memory.shouldDeferWrite(placement)) {
      submission.respond(new ShardWriteResponse.Retry(false));
      return;
    }
    // The compaction's own reset has no items.
    if (!write.items().isEmpty() && copy.compaction.shouldStallWrites()) {
      submission.respond(new ShardWriteResponse.Retry(false));
      return;
    }
    MemoryBudget budget = context.budgets.preparedWrites;
    long reservedBytes = Math.min(estimateValidationBytes(write), budget.getLimitBytes());
    if (reservedBytes > 0 && !tryReserve(budget, reservedBytes)) {
      // Reservations last for one validation, so the coordinator's backoff is enough.
      submission.respond(new ShardWriteResponse.Retry(false));
      return;
    }
    try {
      ShardWrite scanned = retryDetector.skipAppliedRecords(write);
      CompletableFuture<?> release = copy.writerLock.lockOrDefer();
      if (release != null) {
        submission.beginDeferral();
        resubmitAfter(release, submission);
        return;
      }
      try {
        submission.endDeferral();
        admitWrite(submission, scanned);
      } finally {
        copy.writerLock.unlock();
      }
    } catch (ConvoyException refusal) {
      submission.respond(
          stopped ? new ShardWriteResponse.Retry(true) : createRefusal(write, refusal));
    } catch (IOException | RuntimeException | InternalError failure) {
      copy.reportFailure(failure);
      submission.respond(
          stopped
              ? new ShardWriteResponse.Retry(true)
              : new ShardWriteResponse.Failed(
                  ConvoyException.shardUnavailable("the primary failed: " + failure)));
    } finally {
      if (reservedBytes > 0) {
        budget.release(reservedBytes);
      }
    }
  }

  /** A 429 tells the client that nothing was stored, which a retry cannot promise. */
  private static ShardWriteResponse createRefusal(ShardWrite write, ConvoyException refusal) {
    return refusal.hasCode(ErrorCode.OVERLOADED)
            && write.retryFromSeqNo() != ShardWrite.FIRST_ATTEMPT
        ? new ShardWriteResponse.Retry(false)
        : new ShardWriteResponse.Failed(refusal);
  }

  /** One validation may always run, because waiting requests can hold all of the parent budget. */
  private static boolean tryReserve(MemoryBudget budget, long bytes) {
    synchronized (budget) {
      if (budget.getUsedBytes() > 0) {
        return budget.tryReserve(bytes);
      }
      budget.forceReserve(bytes);
      return true;
    }
  }

  /** Returns the heap that parsing may take, or 0 if that is too little to account for. */
  private static long estimateValidationBytes(ShardWrite write) {
    long sourceBytes = 0;
    for (WriteItem item : write.items()) {
      sourceBytes +=
          item.sourceLength()
              + (item.type() == WriteItem.Type.UPDATE ? ESTIMATED_UPDATED_SOURCE_BYTES : 0);
    }
    return sourceBytes < MIN_ACCOUNTED_SOURCE_BYTES ? 0 : sourceBytes * MAX_PARSED_BYTES_PER_BYTE;
  }

  private void admitWrite(Submission submission, ShardWrite write) throws IOException {
    // Read under the lock, so that no write misses a rollover that an earlier one has seen.
    ClusterState state = context.metadata.getState();
    // After a later stop, the index may apply another primary's records during the validation.
    // The loop then discards its results.
    if (stopped
        || copy.applier.isStopped()
        || state.cluster().getEpoch() != epoch
        || retryDetector.isOvertakenByRetry(write)) {
      submission.respond(new ShardWriteResponse.Retry(false));
      return;
    }
    if (!view.isReadable()) {
      resubmitAfter(copy.waitUntilApplied(view.getPreparedEnd(), APPLY_TIMEOUT), submission);
      return;
    }
    switch (admission.admitWrite(state, write, findEarlierUpdate(submission))) {
      case WriteAdmission.Refuse(ShardWriteResponse response) -> submission.respond(response);
      case WriteAdmission.Answer(List<WriteResult> results) ->
          enqueueAnswer(submission, null, results);
      case WriteAdmission.UpdateCatalog(Command command) ->
          resubmitAfter(submitCommand(command, submission), submission);
      case WriteAdmission.Validate validation ->
          validateWrite(state.cluster(), submission, write, validation);
    }
  }

  private WriteAdmission.EarlierUpdate findEarlierUpdate(Submission submission) {
    if (mappingUpdate == null
        || !mappingUpdate.precedesRollover
        || mappingUpdate.revalidation.isDone()) {
      return WriteAdmission.EarlierUpdate.NONE;
    }
    return mappingUpdate.equals(submission.requestedUpdate)
        ? WriteAdmission.EarlierUpdate.OWN
        : WriteAdmission.EarlierUpdate.OTHER;
  }

  private void validateWrite(
      ClusterInfo cluster,
      Submission submission,
      ShardWrite write,
      WriteAdmission.Validate validation)
      throws IOException {
    if (!isWriterCheckScheduled) {
      isWriterCheckScheduled = true;
      scheduleWriterCheck();
    }
    ShardWriter writer = view.openWriter(epoch, term);
    RecordBatch original = retryDetector.findOriginal(write);
    if (original != null) {
      enqueueAnswer(submission, null, writer.recoverResults(original, write.items()));
      return;
    }

    if (!writer.enterBranch(Branch.of(cluster, term))) {
      submission.respond(new ShardWriteResponse.Retry(false));
      return;
    }
    if (mappingUpdate != null
        && (mappingUpdate.equals(submission.requestedUpdate)
            || mappingUpdate.revalidation.isDone())) {
      mappingUpdate = null;
    }
    if (mappingUpdate != null && !Collections.disjoint(mappingUpdate.ids, listIds(write))) {
      resubmitAfter(mappingUpdate.revalidation, submission);
      return;
    }

    writer.setEventRules(validation.eventRules());
    runTask(submission, submission.task, validation.index());
  }

  private void runTask(Submission submission, WriterTask task, IndexInfo index) throws IOException {
    switch (view.runTask(task, index)) {
      case ShardWriter.Prepared prepared ->
          enqueueAnswer(submission, prepared.record(), prepared.results());
      case ShardWriter.MappingUpdateRequired(String mappingJson) -> {
        RefusedMapping refused = submission.refusedMapping;
        if (refused != null && refused.json.equals(mappingJson)) {
          refuseNewFields(submission, refused.error, index);
        } else if (mappingUpdate != null) {
          resubmitAfter(mappingUpdate.revalidation, submission);
        } else {
          updateMapping(submission, mappingJson, index);
        }
      }
    }
  }

  /** Gives {@code error} to the items that need a new field, and logs the others. */
  private void refuseNewFields(Submission submission, ConvoyException error, IndexInfo index)
      throws IOException {
    ShardWrite write = submission.write;
    if (write.items().isEmpty()) {
      throw error;
    }
    runTask(
        submission,
        (writer, _) ->
            writer.prepareWithoutNewFields(write.requestId(), write.items(), index, error),
        index);
  }

  /**
   * The controller may refuse because of fields that another shard has just added. The write is
   * then validated against those, so that only the items beyond the limit fail.
   */
  private void updateMapping(Submission submission, String mappingJson, IndexInfo index) {
    PutMapping.Builder update =
        PutMapping.newBuilder()
            .addIndexUuids(index.getUuid())
            .setMappingJson(FieldTypeConflicts.removeConflicts(index.getMappingJson(), mappingJson))
            .setDynamic(true)
            // Only the steps of a merge have documents but no items.
            .setForMerge(submission.write.items().isEmpty());
    CompletableFuture<?> precondition =
        submitCommand(Command.newBuilder().setPutMapping(update).build(), submission)
            .exceptionallyCompose(
                failure -> {
                  ConvoyException error = RestErrors.translate(failure);
                  if (!error.isInvalidRequest() && !error.hasCode(ErrorCode.CATALOG_FULL)) {
                    throw error;
                  }
                  submission.refusedMapping = new RefusedMapping(mappingJson, error);
                  return context.metadata.synchronizeState().thenAccept(_ -> {});
                });
    mappingUpdate =
        new MappingUpdate(
            Set.copyOf(listIds(submission.write)),
            scheduleResubmission(precondition, submission),
            !index.getStream().isEmpty() && !RunningTime.isRolledOver(index));
    submission.requestedUpdate = mappingUpdate;
  }

  private static List<String> listIds(ShardWrite write) {
    return write.items().stream().map(WriteItem::id).filter(Objects::nonNull).toList();
  }

  /** Called under the lock, so that records reach the loop in sequence number order. */
  private void enqueueAnswer(
      Submission submission, @Nullable RecordBatch record, List<WriteResult> results)
      throws IOException {
    Branch branch = view.getLineage().getLastBranch();
    int recordBytes = record == null ? 0 : record.bytes().length;
    Requester requester = submission.requester;

    var entry =
        new AcknowledgementQueue.Entry(
            record,
            new ShardWriteResponse.Committed(results, view.getPreparedEnd(), branch),
            response -> {
              uncommittedBytes.addAndGet(-recordBytes);
              context.memory.addUnansweredBytes(-recordBytes);
              requester.respond(response);
            });
    if (record != null) {
      retryDetector.addPreparedRecord(record);
      uncommittedBytes.addAndGet(recordBytes);
      context.memory.addUnansweredBytes(recordBytes);
    }
    context.loop.enqueue(
        () -> {
          acknowledgements.addEntry(entry);
          // An append that fails the copy stops the queue before the entry has joined it.
          if (stopped) {
            acknowledgements.stop();
          }
        });
    if (recordBytes >= MIN_RELEASED_RECORD_BYTES) {
      largeRecordEnd = view.getPreparedEnd();
      scheduleRecordRelease();
    }
  }

  /**
   * No budget counts an applied record, so it must not wait for the shard's next write. Called
   * under the lock. A shard has at most one release pending.
   */
  private void scheduleRecordRelease() {
    if (!isRecordReleaseScheduled) {
      isRecordReleaseScheduled = true;
      var _ =
          copy.waitUntilApplied(largeRecordEnd, APPLY_TIMEOUT)
              .whenCompleteAsync((_, _) -> releaseAppliedRecords(), context.workers);
    }
  }

  private void releaseAppliedRecords() {
    copy.writerLock.lock();
    try {
      isRecordReleaseScheduled = false;
      if (stopped || copy.applier.isStopped()) {
        return;
      }
      // Tested first, because the index may apply more records during the removal.
      if (view.getAppliedEnd() < largeRecordEnd) {
        scheduleRecordRelease();
      }
      view.removeAppliedRecords();
      retryDetector.removeAppliedRecords();
    } finally {
      copy.writerLock.unlock();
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

  private CompletableFuture<Void> submitCommand(Command command, Submission submission) {
    if (++submission.catalogUpdateCount > MAX_CATALOG_UPDATES) {
      return CompletableFuture.failedFuture(
          ConvoyException.shardUnavailable(
              "the write needs more than " + MAX_CATALOG_UPDATES + " catalog updates"));
    }
    return context.metadata.submit(command).thenAccept(_ -> {});
  }

  private void resubmitAfter(CompletableFuture<?> precondition, Submission submission) {
    var _ = scheduleResubmission(precondition, submission);
  }

  /** Returns a future that completes like {@code precondition}, after the resubmission. */
  private CompletableFuture<?> scheduleResubmission(
      CompletableFuture<?> precondition, Submission submission) {
    return precondition.whenCompleteAsync(
        (_, failure) -> {
          if (failure == null) {
            submit(submission);
            context.loop.wakeUp();
            return;
          }
          ConvoyException error = RestErrors.translate(failure);
          LOGGER.debug("a write to shard {} was not prepared", copy.getShardId(), error);
          submission.respond(
              error.isServerFailure()
                  ? new ShardWriteResponse.Retry(false)
                  : new ShardWriteResponse.Failed(error));
        },
        context.workers);
  }

  private final class LoopHost implements AcknowledgementQueue.Host {
    @Override
    public boolean hasWriteLease() {
      return context.metadata.hasWriteLease();
    }

    @Override
    public void appendRecord(RecordBatch record) {
      context.protocol.getReplication().append(copy.getShardId(), record);
    }

    @Override
    public void confirmPrimary(Consumer<Boolean> callback) {
      // The caller may be inside the protocol, which is not reentrant.
      context.loop.execute(
          () ->
              context
                  .protocol
                  .getReplication()
                  .confirmPrimary(copy.getShardId(), end -> callback.accept(end.isPresent())));
    }
  }
}
