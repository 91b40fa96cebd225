package dev.convoy.server.reconcile;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.LogLineage;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.protocol.merge.Conflict;
import dev.convoy.protocol.merge.MergeHost;
import dev.convoy.protocol.merge.TailExport;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.copy.WriterTask;
import dev.convoy.transport.Action;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the steps of a merge on the calling thread, which blocks for each. Not thread-safe. */
final class BlockingMergeHost implements MergeHost {
  /** Only a page that ends with a large document exceeds this size. */
  static final int MAX_REGULAR_PAGE_BYTES = 3 * TailExport.PAGE_SOURCE_BYTES / 2;

  private final NodeServices node;
  private boolean holdsLargePermit;
  private boolean holdsPermit;
  private @Nullable Continuation nextStep;

  BlockingMergeHost(NodeServices node) {
    this.node = node;
  }

  /** Runs an attempt to its end, or throws its failure. */
  void runAttempt(Continuation firstStep) throws IOException {
    try {
      for (Continuation step = firstStep; step != null; step = nextStep) {
        nextStep = null;
        step.run();
      }
    } finally {
      if (holdsPermit) {
        holdsPermit = false;
        node.pagePermits().release();
      }
      releaseLargePermit();
    }
  }

  /** Waits until the current attempt may hold pages of documents in memory. */
  void acquirePagePermit() {
    if (!holdsPermit) {
      node.pagePermits().acquireUninterruptibly();
      holdsPermit = true;
    }
  }

  /** Like {@link #runAttempt}, for an attempt that passes a result to its callback. */
  <T> T computeResult(Callback<Callback<T>> attempt) throws IOException {
    var results = new ArrayList<T>(1);
    runAttempt(() -> attempt.accept(results::add));
    return results.getFirst();
  }

  @Override
  public ClusterState getState() {
    return node.metadata().getState();
  }

  @Override
  public long getNowNanos() {
    return System.nanoTime();
  }

  @Override
  public ShardContents openPrimary(ShardId shardId, long term) {
    return getPrimary(shardId, term).getIndex();
  }

  @Override
  public long getImportIncarnation(ShardId shardId) {
    LocalCopy copy = node.shards().findCopy(shardId);
    return copy == null ? 0 : copy.getStatus().getImportIncarnation();
  }

  @Override
  public long getFollowerEnd(ShardId shardId) {
    LocalCopy copy = node.shards().findCopy(shardId);
    return copy == null ? 0 : copy.getFollowerEnd();
  }

  @Override
  public <T> void runOnWriter(
      ShardId shardId, long term, Function<MergeWriter, T> step, Callback<T> next) {
    LocalCopy copy = getPrimary(shardId, term);
    var result = new AtomicReference<T>();
    WriterTask task =
        (writer, index) -> writer.prepareMerge(plan -> result.set(step.apply(plan)), index);
    switch (copy.runOnWriter(term, task).join()) {
      case ShardWriteResponse.Committed committed ->
          copy.waitUntilApplied(committed.committedEnd(), Blocking.REQUEST_TIMEOUT).join();
      case ShardWriteResponse.Failed failed -> throw failed.error();
      case ShardWriteResponse.Retry _ -> throw createInactiveError(shardId, term);
    }
    nextStep = () -> next.accept(requireNonNull(result.get()));
  }

  @Override
  public void fetchTail(String address, TailRequest request, Callback<TailResponse> next) {
    nextStep = () -> next.accept(fetchPage(address, request));
  }

  @Override
  public void requestRecords(String address, RecordRequest request, Callback<RecordResponse> next) {
    byte[] response =
        Blocking.sendRequest(node.transport(), address, Action.RECORD_LOOKUP, request);
    nextStep = () -> next.accept(RecordResponse.parseFrom(response));
  }

  @Override
  public void submitCommand(Command command, Continuation next) {
    node.metadata().submit(command).join();
    nextStep = next;
  }

  @Override
  public void recordConflicts(List<Conflict> conflicts, Continuation next) {
    long sourceBytes = conflicts.stream().mapToLong(conflict -> conflict.source().size()).sum();
    if (sourceBytes > MAX_REGULAR_PAGE_BYTES && !holdsLargePermit) {
      // An attempt that waited here would keep its sources in memory.
      holdsLargePermit = node.largePagePermits().tryAcquire();
      if (!holdsLargePermit) {
        throw ConvoyException.shardUnavailable(
            "other merges use the memory for conflicts of " + sourceBytes + " bytes");
      }
    }
    node.conflicts().recordConflicts(conflicts);
    nextStep = next;
  }

  /** Most holders have no tail, which a request for the fork shows without a permit. */
  private TailResponse fetchPage(String address, TailRequest request) throws IOException {
    if (!holdsPermit) {
      TailResponse probe = sendTailRequest(address, request.toBuilder().setForkOnly(true).build());
      boolean isComplete =
          request.getMode() != TailRequest.Mode.FAST_FORWARD
              && probe.getFork().getEnd()
                  == LogLineage.parse(probe.getLineage().toByteArray()).getEnd();
      if (isComplete) {
        return probe;
      }
      acquirePagePermit();
    }
    TailResponse page =
        sendTailRequest(address, request.toBuilder().setAcceptsLargePage(holdsLargePermit).build());
    if (page.getIsLargePage()) {
      node.largePagePermits().acquireUninterruptibly();
      holdsLargePermit = true;
      return fetchPage(address, request);
    }
    if (!isLargePage(page)) {
      releaseLargePermit();
    }
    return page;
  }

  static boolean isLargePage(TailResponse page) {
    return page.getDocumentsList().stream().mapToLong(document -> document.getSource().size()).sum()
        > MAX_REGULAR_PAGE_BYTES;
  }

  private void releaseLargePermit() {
    if (holdsLargePermit) {
      holdsLargePermit = false;
      node.largePagePermits().release();
    }
  }

  private TailResponse sendTailRequest(String address, TailRequest request) throws IOException {
    return ResponseCompression.parseTail(
        Blocking.sendRequest(node.transport(), address, Action.TAIL_FETCH, request));
  }

  private LocalCopy getPrimary(ShardId shardId, long term) {
    LocalCopy copy = node.shards().findCopy(shardId);
    if (copy == null || !copy.isSettledPrimary(term)) {
      throw createInactiveError(shardId, term);
    }
    return copy;
  }

  private static ConvoyException createInactiveError(ShardId shardId, long term) {
    return ConvoyException.shardUnavailable(
        "the primary of shard " + shardId + " is not ready in term " + term);
  }
}
