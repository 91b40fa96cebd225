package dev.convoy.server.shard;

import dev.convoy.index.engine.segment.IntactHistory;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RecordBatch;
import dev.convoy.protocol.replication.RebuildHost;
import dev.convoy.protocol.replication.RecordRequest;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Both sides of {@link Action#REPAIR_FETCH}. The layout is in docs/formats-node.md. */
final class RepairRecords {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_BYTES = 1 << 20;

  private RepairRecords() {}

  static CompletableFuture<RecordBatch> fetchRecords(
      Transport transport, String address, RecordRequest request) {
    return transport
        .request(address, Action.REPAIR_FETCH, request.encode(), TIMEOUT)
        .thenApply(
            response -> {
              var input = new ByteReader(response);
              var records =
                  new RecordBatch(request.fromSeqNo(), input.readVarInt(), input.readByteArray());
              return input.remaining() > 0 ? RecordBatch.empty(input.readVarLong()) : records;
            });
  }

  /** Answers from the shard's current copy, or else from the files that were set aside. */
  static CompletableFuture<byte[]> answerRequest(ShardContext context, byte[] payload) {
    RecordRequest request = RecordRequest.decode(payload);
    var current = new CompletableFuture<RecordBatch>();
    var callback =
        new RebuildHost.Callback<RecordBatch>() {
          @Override
          public void onSuccess(RecordBatch records) {
            current.complete(records);
          }

          @Override
          public void onFailure(String cause) {
            current.completeExceptionally(ConvoyException.shardUnavailable(cause));
          }
        };
    context.loop.execute(() -> request.readRecords(context.protocol.getReplication(), callback));
    return current
        .orTimeout(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .thenApplyAsync(
            records ->
                encodeRecords(
                    request,
                    records.operationCount() > 0
                        ? records
                        : readSetAsideFiles(context, request, records)),
            context.workers);
  }

  private static RecordBatch readSetAsideFiles(
      ShardContext context, RecordRequest request, RecordBatch fallback) {
    try {
      for (Path directory :
          context.directory.getDamageDirectory().listFileDirectories(request.shardId())) {
        RecordBatch records =
            request.selectRecords(
                IntactHistory.readSlice(
                    directory,
                    context.getSourceId(request.shardId()),
                    request.fromSeqNo(),
                    MAX_BYTES));
        if (records.operationCount() > 0) {
          return records;
        }
      }
      return fallback;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static byte[] encodeRecords(RecordRequest request, RecordBatch records) {
    var output = new ByteWriter(records.bytes().length + 16);
    output.writeVarLong(records.operationCount());
    output.writeByteArray(records.bytes());
    if (records.operationCount() == 0 && records.end() > request.fromSeqNo()) {
      output.writeVarLong(records.end());
    }
    return output.toByteArray();
  }
}
