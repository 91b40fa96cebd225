package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.controller.catalog.Generations;
import dev.convoy.protocol.write.AcknowledgementQueue;
import dev.convoy.protocol.write.RetryDetector;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.protocol.write.WriteAdmission;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the write protocol of a primary over the log of one {@link SimulatedWriter}. */
final class SimulatedPrimary
    implements AcknowledgementQueue.Host, WriteAdmission.Documents, RetryDetector.Log {
  private static final int HISTORY_READ_BYTES = 100;

  final AcknowledgementQueue acknowledgements = new AcknowledgementQueue(this);
  final long epoch;

  private final SimulatedCopy copy;
  private final SimulatedWriter writer;
  private final NodeProcess node;
  private final World world;
  private final WriteAdmission admission;
  private final RetryDetector retryDetector;
  private long committedEnd;

  SimulatedPrimary(SimulatedCopy copy, SimulatedWriter writer) {
    this.copy = copy;
    this.writer = writer;
    node = copy.node;
    world = node.world;
    admission =
        new WriteAdmission(node.getState(), copy.shardId, writer.term, this, node.requestLeases);
    epoch = node.getState().cluster().getEpoch();
    retryDetector = new RetryDetector(this, epoch, copy.retriedRequests);
  }

  /** Handles a coordinator's write. */
  void submitWrite(ShardWrite write, Consumer<ShardWriteResponse> responder) {
    SimulatedRecord plan = writer.startRecord();
    if (plan == null || acknowledgements.isStalled() || retryDetector.isOvertakenByRetry(write)) {
      responder.accept(new ShardWriteResponse.Retry(false));
      return;
    }
    try {
      switch (admission.admitWrite(node.getState(), write)) {
        case WriteAdmission.Refuse(ShardWriteResponse response) -> responder.accept(response);
        case WriteAdmission.Answer(List<WriteResult> results) ->
            enqueueAnswer(null, results, responder);
        case WriteAdmission.UpdateCatalog(Command command) ->
            node.metadata.submitCommand(
                command, () -> responder.accept(new ShardWriteResponse.Retry(false)));
        case WriteAdmission.Validate(IndexInfo index, var _) ->
            validateWrite(retryDetector.skipAppliedRecords(write), index, plan, responder);
      }
    } catch (ConvoyException refusal) {
      responder.accept(new ShardWriteResponse.Failed(refusal));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Logs the last record of {@code extended}, if any, and answers once that is allowed. */
  void enqueueAnswer(
      @Nullable History extended,
      List<WriteResult> results,
      Consumer<ShardWriteResponse> responder) {
    RecordBatch record = extended == null ? null : extended.lastRecord;
    if (record != null) {
      retryDetector.addPreparedRecord(record);
    }
    long end = record == null ? writer.getLoggedEnd() : record.end();
    acknowledgements.addEntry(
        new AcknowledgementQueue.Entry(
            record,
            new ShardWriteResponse.Committed(results, end, null),
            response -> {
              if (response instanceof ShardWriteResponse.Committed) {
                Invariant.ACKNOWLEDGED_WRITES_SURVIVE.check(
                    end <= committedEnd,
                    () -> "%s answers %s before %d has committed".formatted(copy, results, end));
                if (extended != null) {
                  writer.recordAcknowledged(extended);
                }
              }
              responder.accept(response);
            }));
  }

  void acknowledgeUpTo(long newCommittedEnd) {
    committedEnd = newCommittedEnd;
    acknowledgements.acknowledgeUpTo(newCommittedEnd);
  }

  void reportTimeRangesIfDue() {
    IndexInfo index = copy.getIndex();
    // Some generations stay unfinished for longer than they would be in the window.
    double reportProbability = index.getUuid() % 3 == 0 ? 0.002 : 0.3;
    if (Generations.isReportDue(index, copy.shardId.shard())
        && world.scheduler.sampleBoolean(reportProbability)) {
      History log = writer.findWritableLog();
      submitWrite(
          WriteAdmission.createReportBarrier(copy.shardId, writer.term),
          response -> {
            if (response instanceof ShardWriteResponse.Committed) {
              reportTimeRanges(requireNonNull(log));
            }
          });
    }
  }

  @Override
  public boolean hasWriteLease() {
    return node.hasWriteLease();
  }

  @Override
  public void appendRecord(RecordBatch record) {
    writer.appendRecord(world.histories.listRecords(record).getFirst());
  }

  @Override
  public void confirmPrimary(Consumer<Boolean> callback) {
    node.loop.schedule(
        0,
        () ->
            node.callReplication(
                replication ->
                    replication.confirmPrimary(
                        copy.shardId, end -> callback.accept(end.isPresent()))));
  }

  @Override
  public List<WriteAdmission.@Nullable Document> findDocuments(List<String> ids, IndexInfo index) {
    List<WriteAdmission.@Nullable Document> documents = new ArrayList<>();
    for (String id : ids) {
      DocumentRecord record = requireNonNull(writer.findWritableLog()).findRecord(id);
      documents.add(
          record.isLive()
              ? new WriteAdmission.Document(
                  record.version(), EventShipper.findMillis(record.source().toByteArray()))
              : null);
    }
    return documents;
  }

  @Override
  public TimeRangeSet findTimeRanges(List<WriteItem> items, IndexInfo index) {
    var ranges = new TimeRanges.Builder();
    items.forEach(item -> EventShipper.findMillis(item.buffer()).ifPresent(ranges::add));
    return ranges.build();
  }

  @Override
  public long getAppliedEnd() {
    return copy.getAppliedEnd();
  }

  @Override
  public @Nullable HistorySlice readHistory(long fromSeqNo) {
    return copy.getApplied().readHistory(fromSeqNo, HISTORY_READ_BYTES);
  }

  @Override
  public long getEpoch(long seqNo) {
    return requireNonNull(writer.findWritableLog()).getLineage().getBranch(seqNo).epoch();
  }

  private void validateWrite(
      ShardWrite write,
      IndexInfo index,
      SimulatedRecord plan,
      Consumer<ShardWriteResponse> responder)
      throws IOException {
    RecordBatch original = retryDetector.findOriginal(write);
    if (original != null) {
      world.countEvent("retries answered from the log");
      enqueueAnswer(null, world.histories.listRecords(original).getFirst().results, responder);
      return;
    }
    List<WriteItem> logged = new ArrayList<>();
    for (WriteItem item : write.items()) {
      // As in the real writer, a conflict takes precedence.
      if (RetryWindow.isClosedTo(index, item)
          && !plan.findRecord(requireNonNull(item.id())).isLive()) {
        plan.results.add(WriteErrors.ROLLED_OVER);
      } else {
        plan.addItem(item);
      }
      if (plan.results.getLast() instanceof WriteResult.Success) {
        logged.add(item);
      }
    }
    History extended = logged.isEmpty() ? null : plan.createRecords(write.requestId()).getFirst();
    logged.forEach(
        item -> world.shipper.recordLogged(item, copy.shardId, requireNonNull(extended)));
    enqueueAnswer(
        extended, plan.results, responder.andThen(_ -> logged.forEach(world.shipper::checkEvent)));
  }

  private void reportTimeRanges(History log) {
    Command.Builder command = Command.newBuilder();
    command
        .getRecordTimeRangesBuilder()
        .addEntriesBuilder()
        .setIndexUuid(copy.shardId.indexUuid())
        .setFinishedShard(copy.shardId.shard())
        .setRanges(log.scanTimeRanges(TimeRangeSet.getDefaultInstance()));
    node.metadata.submitCommand(command.build(), () -> {});
  }
}
