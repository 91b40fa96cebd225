package dev.convoy.server.metadata.leader;

import com.google.protobuf.ByteString;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.CatalogResponse;
import dev.convoy.model.proto.MessagePart;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.MetadataFetchRequest;
import dev.convoy.protocol.catalog.CatalogPoll;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.MessageParts;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.raft.StateHistory;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Peer;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers the long polls of this cluster's nodes and of other clusters' controllers. */
public final class StatePublisher implements Closeable {
  private static final Duration NODE_POLL_TIMEOUT = Duration.ofSeconds(3);

  private final StateHistory history;
  private final PartCache partCache = new PartCache(System::nanoTime);
  private final Async deltaThread;

  /** A snapshot takes up to a second to encode, which must not delay the deltas. */
  private final Async snapshotThread;

  /**
   * Another cluster's delta is unbounded, and must not delay those that renew the nodes' leases.
   */
  private final Async catalogThread;

  private final ChangeEncoder encoder;

  public StatePublisher(StateHistory history, NodeExecutors executors) {
    deltaThread = new Async(executors, "metadata-deltas");
    snapshotThread = new Async(executors, "metadata-snapshots");
    catalogThread = new Async(executors, "metadata-catalogs");
    encoder = new ChangeEncoder(history);
    this.history = history;
  }

  /** Completes with a compressed {@link MetadataDelta}, or with no bytes if nothing changed. */
  public CompletableFuture<byte[]> fetchState(LeaderSession session, MetadataFetchRequest request) {
    if (request.hasNextPart()) {
      return fetchPart(request.getNextPart());
    }
    if (!mayContinue(request)) {
      // Only a confirmed leader knows that the node has not simply heard a newer one.
      return session
          .confirmLeadership()
          .thenApply(
              _ -> {
                if (!mayContinue(request)) {
                  throw new ConvoyException(
                      ErrorCode.METADATA_ROLLED_BACK,
                      "the controllers' metadata does not follow version %d, which this node holds"
                          .formatted(request.getKnownVersion()));
                }
                return partCache.publishParts(List.of(ByteString.EMPTY));
              });
    }
    session.recordFetch(request);
    return history
        .getWaiters()
        .waitUntil(request.getMinVersion(), NODE_POLL_TIMEOUT)
        .thenApplyAsync(
            changed ->
                partCache.publishParts(
                    changed && mayContinue(request)
                        ? encoder.encodeChange(request.getKnownVersion(), request.getMinVersion())
                        : List.of(ByteString.EMPTY)),
            selectThread(request.getKnownVersion(), deltaThread));
  }

  /** Completes with a {@link CatalogResponse} for the cluster of {@code sender}. */
  public CompletableFuture<byte[]> fetchCatalog(
      LeaderSession session, Peer sender, CatalogRequest request) {
    if (request.hasNextPart()) {
      return fetchPart(request.getNextPart());
    }
    var poll = new CatalogPoll(sender.cluster(), sender.followScope(), request, System.nanoTime());
    session.getCatalogFetcher().recordPoll(poll);
    poll.checkAnswerable(history.getState().cluster());
    long baseVersion =
        history.isRetained(request.getKnownVersion(), request.getKnownVersionTag())
            ? request.getKnownVersion()
            : 0;
    // A reader that is ahead has seen either a newer Raft leader, whose catalog this one must not
    // replace, or a state that this cluster lost when it was restored.
    CompletableFuture<Boolean> readiness =
        history.getState().version() < request.getKnownVersion()
            ? session.confirmLeadership()
            : history.getWaiters().waitUntil(baseVersion + 1, CatalogPoll.TIMEOUT);
    return readiness.thenApplyAsync(
        _ -> {
          // Read before the state, which then holds everything acknowledged by this time.
          OptionalLong freshAtNanos = session.getCatalogFreshAtNanos();
          StateHistory.Step change = history.getChangeWithoutSnapshot(baseVersion);
          CatalogResponse response =
              poll.createResponse(
                  change.base(),
                  change.result(),
                  change.delta(),
                  change.resultTag(),
                  session
                      .getCatalogFetcher()
                      .limitFreshness(change.result().cluster(), poll, freshAtNanos));

          return partCache.publishParts(MessageParts.split(MetadataCodec.compress(response)));
        },
        selectThread(baseVersion, catalogThread));
  }

  @Override
  public void close() {
    deltaThread.close();
    snapshotThread.close();
    catalogThread.close();
  }

  private boolean mayContinue(MetadataFetchRequest request) {
    return MetadataRollbacks.mayContinue(history.getState(), request.getPosition());
  }

  /** Runs on the calling thread: a part that waited for an encoder would restart its transfer. */
  private CompletableFuture<byte[]> fetchPart(MessagePart request) {
    return CompletableFuture.completedFuture(request).thenApply(partCache::getPart);
  }

  private Executor selectThread(long knownVersion, Executor threadOfDeltas) {
    return history.isRetained(knownVersion) ? threadOfDeltas : snapshotThread;
  }
}
