package dev.convoy.index.write;

import dev.convoy.index.document.Operation;
import dev.convoy.model.Branch;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.WriteResult;
import dev.convoy.model.WriteResult.Failure;
import dev.convoy.model.WriteResult.Outcome;
import dev.convoy.model.WriteResult.Success;
import java.util.ArrayList;
import java.util.List;

/**
 * Rebuilds a request's results from its record. Puts and deletes have theirs in their operations.
 * The record's attachment holds the others (failures and no-ops), because they depended on a state
 * that no longer exists when a retry arrives.
 */
final class RecordResults {
  private RecordResults() {}

  static Outcome deriveOutcome(Operation.Kind kind, long replacedSeqNo) {
    boolean existed = replacedSeqNo != Operation.NO_SEQ_NO;
    return switch (kind) {
      case INDEX -> existed ? Outcome.UPDATED : Outcome.CREATED;
      case DELETE -> existed ? Outcome.DELETED : Outcome.NOT_FOUND;
      case NOOP -> Outcome.NOOP;
    };
  }

  /** For each unlogged item: the count of logged items since the previous one, then its result. */
  static byte[] encodeAttachment(List<WriteResult> results) {
    var output = new ByteWriter(0);
    int loggedCount = 0;
    for (WriteResult result : results) {
      if (result instanceof Success success && success.outcome() != Outcome.NOOP) {
        loggedCount++;
      } else {
        output.writeVarLong(loggedCount);
        writeUnloggedResult(result, output);
        loggedCount = 0;
      }
    }
    return output.toByteArray();
  }

  static List<WriteResult> recoverResults(RecordBatch record, LogLineage lineage) {
    RecordCursor cursor = record.openCursor();
    cursor.next();
    Branch branch = lineage.getBranch(cursor);
    var logged = new ArrayList<WriteResult>();
    Operation.forEachInRecord(
        cursor,
        operation -> {
          if (operation.kind() != Operation.Kind.NOOP) {
            logged.add(
                new Success(
                    deriveOutcome(operation.kind(), operation.replacedSeqNo()),
                    branch.epoch(),
                    branch.incarnation(),
                    operation.seqNo(),
                    operation.version()));
          }
        });
    var first = new Operation().readAt(cursor.array(), cursor.bodyOffset(), cursor.firstSeqNo());
    var results = new ArrayList<WriteResult>();
    int loggedIndex = 0;
    for (ByteReader input = first.openAttachment(); input != null && input.remaining() > 0; ) {
      int loggedCount = input.readVarInt();
      results.addAll(logged.subList(loggedIndex, loggedIndex + loggedCount));
      loggedIndex += loggedCount;
      results.add(readUnloggedResult(input, branch.epoch()));
    }
    results.addAll(logged.subList(loggedIndex, logged.size()));
    return results;
  }

  private static void writeUnloggedResult(WriteResult result, ByteWriter output) {
    switch (result) {
      case Success noop -> {
        output.writeVarLong(0);
        output.writeVarLong(noop.term());
        output.writeVarLong(noop.seqNo());
        output.writeVarLong(noop.version());
      }
      case Failure(ConvoyException error) -> {
        output.writeVarLong(error.getStatus());
        output.writeString(error.getType());
        output.writeString(error.getReason());
      }
    }
  }

  private static WriteResult readUnloggedResult(ByteReader input, long epoch) {
    int status = input.readVarInt();
    return status == 0
        ? new Success(
            Outcome.NOOP, epoch, input.readVarLong(), input.readVarLong(), input.readVarLong())
        : new Failure(new ConvoyException(status, input.readString(), input.readString()));
  }
}
