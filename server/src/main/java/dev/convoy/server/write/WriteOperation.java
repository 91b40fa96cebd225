package dev.convoy.server.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.Following;
import dev.convoy.server.copy.ShardWrite;
import dev.convoy.server.copy.ShardWriteResponse;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.write.ShardBatch.Phase;
import dev.convoy.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends shard batches to their primaries until each has a result or the deadline passes.
 *
 * <p>A batch never moves to another shard and every attempt carries the same {@link RequestId}, so
 * a primary that finds an earlier attempt in its log answers from it. Messages are sent and the
 * future is completed outside the lock.
 */
final class WriteOperation {
  private static final long INITIAL_BACKOFF_MILLIS = 3;
  private static final long MAX_BACKOFF_MILLIS = 100;

  private final Context context;
  private final RequestId requestId;
  private final List<ShardBatch> batches;
  private final long deadlineNanos;
  private final long isolationNanos;
  private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();

  private int unfinishedCount;
  private int round;
  private long backoffMillis = INITIAL_BACKOFF_MILLIS;
  private boolean retryScheduled;
  private boolean isolated;

  WriteOperation(
      Context context, RequestId requestId, List<ShardBatch> batches, long deadlineNanos) {
    this.context = context;
    this.requestId = requestId;
    this.batches = batches;
    this.deadlineNanos = deadlineNanos;
    this.isolationNanos = deadlineNanos - (deadlineNanos - System.nanoTime()) / 2;
    this.unfinishedCount = batches.size();
    for (ShardBatch batch : batches) {
      batch.retryFromSeqNo = context.committedEnds.getOrDefault(batch.shardId, 0L);
    }
  }

  /** Completes once every item has a result, and never fails. */
  CompletableFuture<@Nullable Void> getCompletion() {
    return completion;
  }

  /**
   * Sends every batch that has had no attempt in its shard's current term. That includes one whose
   * attempt is outstanding: a silent former primary may never answer it.
   */
  void sendToNewPrimaries() {
    sendRequests(prepareRequests(false));
  }

  /** Called periodically. */
  void checkDeadlines() {
    long nowNanos = System.nanoTime();
    if (nowNanos - deadlineNanos >= 0) {
      expireBatches();
    } else if (nowNanos - isolationNanos >= 0) {
      sendRequests(isolateBatches());
    }
  }

  /**
   * A node answers a request only when all of its shards have. Asking once more, shard by shard,
   * keeps a shard without a majority from turning the other shards' commits into timeouts.
   */
  private synchronized Collection<NodeRequest> isolateBatches() {
    if (isolated) {
      return List.of();
    }
    isolated = true;
    for (ShardBatch batch : batches) {
      if (batch.phase == Phase.SENT) {
        batch.possiblyLogged = true;
        batch.phase = Phase.WAITING;
      }
    }
    return prepareRequests(true);
  }

  private void expireBatches() {
    synchronized (this) {
      for (ShardBatch batch : batches) {
        if (batch.phase != Phase.DONE) {
          abandonBatch(
              batch,
              ConvoyException.shardUnavailable(
                  "[%s][%d] had no primary with a majority of its copies before the timeout"
                      .formatted(batch.indexName, batch.shardId.shard())));
        }
      }
    }
    completeIfFinished();
  }

  private synchronized Collection<NodeRequest> prepareRequests(boolean backoffElapsed) {
    ClusterState state = context.stateSupplier.get();
    Map<String, NodeRequest> requests = new HashMap<>();
    retryScheduled &= !backoffElapsed;
    round++;
    for (ShardBatch batch : batches) {
      ShardPlacement placement = batch.phase == Phase.DONE ? null : findPlacement(state, batch);
      if (placement == null
          || (placement.getTerm() == batch.term
              && (batch.phase == Phase.SENT || !backoffElapsed))) {
        continue;
      }
      batch.possiblyLogged |= batch.phase == Phase.SENT;
      batch.round = round;
      batch.term = placement.getTerm();
      batch.voterCount = placement.getVotersCount();
      NodeInfo primary = state.nodes().get(placement.getPrimary());
      if (primary == null) {
        retryLater(batch);
        continue;
      }
      if (primary.getDiskLevel() == NodeInfo.DiskLevel.FULL && !batch.possiblyLogged) {
        failBatch(
            batch,
            new ConvoyException(
                ErrorCode.DISK_FULL,
                "the disk of node [" + primary.getName() + "] is below [limits.min_free_disk]"));
        continue;
      }
      batch.phase = Phase.SENT;
      NodeRequest request =
          requests.computeIfAbsent(
              isolated ? batch.shardId.toString() : primary.getName(),
              _ -> new NodeRequest(primary, round, new ArrayList<>(), new ArrayList<>()));
      request.batches.add(batch);
      request.writes.add(createShardWrite(batch));
    }
    return requests.values();
  }

  /** Returns null, and fails the batch, if its shard no longer takes this request. */
  private @Nullable ShardPlacement findPlacement(ClusterState state, ShardBatch batch) {
    IndexInfo index = state.indices().get(batch.shardId.indexUuid());
    if (index == null) {
      failBatch(batch, ConvoyException.indexNotFound(batch.indexName));
    } else if (Following.isReadOnly(state.cluster(), index)) {
      abandonBatch(batch, Following.createWriteError(state.cluster(), batch.indexName));
    } else if (state.cluster().getEpoch() != context.epoch) {
      // A request id is unique only within an epoch, so a retry could not be recognized.
      abandonBatch(batch, ConvoyException.shardUnavailable("the leader cluster changed"));
    } else {
      return state.shards().getOrDefault(batch.shardId, ShardPlacement.getDefaultInstance());
    }
    return null;
  }

  private ShardWrite createShardWrite(ShardBatch batch) {
    long retryFromSeqNo = batch.possiblyLogged ? batch.retryFromSeqNo : ShardWrite.FIRST_ATTEMPT;
    return new ShardWrite(batch.shardId, batch.term, requestId, retryFromSeqNo, batch.listWrites());
  }

  private void sendRequests(Collection<NodeRequest> requests) {
    Duration remaining = Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime()));
    for (NodeRequest request : requests) {
      var _ =
          context
              .sender
              .send(request.node, request.writes, remaining)
              .exceptionally(
                  failure -> Collections.nCopies(request.writes.size(), translateFailure(failure)))
              .thenAccept(
                  responses -> {
                    handleResponses(request, responses);
                    completeIfFinished();
                  });
    }
    completeIfFinished();
  }

  private static ShardWriteResponse translateFailure(Throwable failure) {
    ConvoyException error = RestErrors.translate(failure);
    return error instanceof TransportException lost
        ? new ShardWriteResponse.Retry(lost.isPossiblyDelivered())
        : new ShardWriteResponse.Failed(error);
  }

  private synchronized void handleResponses(
      NodeRequest request, List<ShardWriteResponse> responses) {
    for (int i = 0; i < responses.size(); i++) {
      ShardBatch batch = request.batches.get(i);
      ShardWriteResponse response = responses.get(i);
      // A commit is final whichever attempt reports it; other answers count only for the latest.
      boolean superseded =
          batch.round != request.round && !(response instanceof ShardWriteResponse.Committed);
      if (batch.phase == Phase.DONE || superseded) {
        continue;
      }
      switch (response) {
        case ShardWriteResponse.Committed committed -> commitBatch(batch, committed);
        case ShardWriteResponse.Retry retry -> {
          batch.possiblyLogged |= retry.possiblyLogged();
          retryLater(batch);
        }
        case ShardWriteResponse.Failed failed -> {
          batch.phase = Phase.WAITING;
          abandonBatch(batch, failed.error());
        }
      }
    }
  }

  private void commitBatch(ShardBatch batch, ShardWriteResponse.Committed committed) {
    for (int i = 0; i < batch.items.size(); i++) {
      batch.items.get(i).complete(committed.results().get(i));
    }
    batch.committedEnd = committed.committedEnd();
    batch.phase = Phase.DONE;
    unfinishedCount--;
    // Any committed end is a valid lower bound, so racing updates need no ordering.
    context.committedEnds.put(batch.shardId, committed.committedEnd());
  }

  /** Fails a batch. A 4xx would tell the client that nothing was stored, so it needs certainty. */
  private void abandonBatch(ShardBatch batch, ConvoyException error) {
    boolean outcomeUnknown = batch.possiblyLogged || batch.phase == Phase.SENT;
    failBatch(
        batch,
        outcomeUnknown
            ? ConvoyException.shardUnavailable(
                error.getReason() + "; the write is not acknowledged but may have been stored")
            : error);
  }

  private void failBatch(ShardBatch batch, ConvoyException error) {
    batch.items.forEach(item -> item.fail(error));
    batch.phase = Phase.DONE;
    unfinishedCount--;
  }

  private void retryLater(ShardBatch batch) {
    batch.phase = Phase.WAITING;
    if (!retryScheduled) {
      retryScheduled = true;
      var _ =
          context.timer.schedule(
              () -> sendRequests(prepareRequests(true)), backoffMillis, TimeUnit.MILLISECONDS);
      // Grows slowly: after a rollover, the new primaries become active within milliseconds.
      backoffMillis = Math.min(MAX_BACKOFF_MILLIS, backoffMillis * 4 / 3);
    }
  }

  private void completeIfFinished() {
    synchronized (this) {
      if (unfinishedCount > 0) {
        return;
      }
    }
    completion.complete(null);
  }

  /**
   * What the operations of one epoch share.
   *
   * @param committedEnds a committed end per shard, from earlier responses; thread-safe
   */
  record Context(
      Supplier<ClusterState> stateSupplier,
      PrimarySender sender,
      ScheduledExecutorService timer,
      long epoch,
      Map<ShardId, Long> committedEnds) {}

  private record NodeRequest(
      NodeInfo node, int round, List<ShardBatch> batches, List<ShardWrite> writes) {}
}
