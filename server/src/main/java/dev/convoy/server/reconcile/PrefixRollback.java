package dev.convoy.server.reconcile;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.document.LogLineage;
import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ForkRequest;
import dev.convoy.model.proto.ForkResponse;
import dev.convoy.protocol.replication.RebuildRequest;
import dev.convoy.server.copy.Corruption;
import dev.convoy.server.store.CommitStore;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOUtils;

/**
 * Rolls a follower region back to the prefix that it shares with its leader, so that only the
 * difference crosses regions. The follower primary indexes that prefix from its own history, adds a
 * {@link TailReplay} and makes it the region's stored commit. Every copy then rebuilds from there.
 *
 * <p>A shard has an upstream only once the leader has recovered its tail, so nothing is lost.
 */
public record PrefixRollback(
    EngineResources resources, Transport transport, CommitStore store, Path scratchDirectory) {

  /** Completes with false, having changed nothing, if the logs share no intact prefix. */
  public CompletableFuture<Boolean> storeSharedPrefix(
      ShardId shardId, ShardIndex index, RebuildRequest request) {
    return Blocking.callAsync(
        () -> {
          try {
            return uploadSharedPrefix(shardId, index, request);
          } catch (IOException | RuntimeException failure) {
            if (Corruption.isCauseOf(failure)) {
              return false;
            }
            throw failure;
          }
        });
  }

  /** Answers a follower's request from the upstream's index. */
  static ForkResponse findFork(ShardIndex index, ForkRequest request) throws IOException {
    LogLineage requester = LogLineage.parse(request.getLineage().toByteArray());
    boolean sendsRecords = request.hasFromSeqNo();
    long end = sendsRecords ? request.getFromSeqNo() : index.getLineage().findFork(requester);
    HistorySlice slice = index.readHistory(end, sendsRecords ? HistoryReads.COPY_PAGE_BYTES : 0);
    if (slice == null) {
      return ForkResponse.getDefaultInstance();
    }
    var response = ForkResponse.newBuilder().setEnd(end).setDigest(slice.digestBefore());
    for (RecordCursor record = slice.batch().openCursor(); sendsRecords && record.next(); ) {
      response.addRecords(TailReplay.describeRecord(record, requester));
    }
    return response.build();
  }

  /** Extends {@code target}, a prefix of {@code source}, to the record boundary {@code end}. */
  static void copyPrefix(ShardIndex source, ShardIndex target, long end) throws IOException {
    while (target.getAppliedEnd() < end) {
      RecordBatch page =
          HistoryReads.readPage(source, target.getAppliedEnd(), HistoryReads.COPY_PAGE_BYTES)
              .batch();
      applyRecords(target, page.slice(page.firstSeqNo(), Math.min(page.end(), end)));
    }
  }

  static void applyRecords(ShardIndex target, RecordBatch records) throws IOException {
    target.apply(records);
    if (target.shouldFlush()) {
      target.flush();
      target.merge();
    }
  }

  private boolean uploadSharedPrefix(ShardId shardId, ShardIndex index, RebuildRequest request)
      throws IOException {
    ByteString lineage = ByteString.copyFrom(index.getLineage().toBytes());
    var forkRequest = ForkRequest.newBuilder().setKey(shardId.toKey()).setLineage(lineage);
    ForkResponse fork = sendRequest(request.sourceAddress(), forkRequest);
    if (fork.getEnd() == 0 || !HistoryReads.hasPrefix(index, fork)) {
      return false;
    }
    Path directory = Files.createTempDirectory(scratchDirectory, "rollback");
    resources.getScratchEnginePermits().acquireUninterruptibly();
    try (ShardIndex prefix = ShardEngine.open(directory, shardId, resources)) {
      copyPrefix(index, prefix, fork.getEnd());
      new TailReplay(index, prefix)
          .replayTail(end -> sendRequest(request.sourceAddress(), forkRequest.setFromSeqNo(end)));
      prefix.flush();
      prefix.merge();
      store.upload(shardId, request.term(), prefix).join();
    } finally {
      resources.getScratchEnginePermits().release();
      IOUtils.rm(directory);
    }
    return true;
  }

  private ForkResponse sendRequest(String address, ForkRequest.Builder request) throws IOException {
    return ForkResponse.parseFrom(
        transport
            .request(
                address, Action.FORK_FETCH, request.build().toByteArray(), Blocking.REQUEST_TIMEOUT)
            .join());
  }
}
