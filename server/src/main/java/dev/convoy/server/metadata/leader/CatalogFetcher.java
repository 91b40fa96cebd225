package dev.convoy.server.metadata.leader;

import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.CatalogResponse;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.protocol.catalog.CatalogPoll;
import dev.convoy.protocol.catalog.CatalogPoller;
import dev.convoy.protocol.catalog.FollowerCatalogs;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.failover.RevocationBarrier;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.LeaderClient;
import dev.convoy.server.metadata.client.MessageParts;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.client.SuspensionDetector;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Action;
import java.io.Closeable;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Connects a {@link CatalogPoller} and {@link FollowerCatalogs} to the loop and the network. */
final class CatalogFetcher implements CatalogPoller.Effects, Closeable {
  /** Long enough for a snapshot. The failover messages notice a silent controller sooner. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private final CommitLoop loop;
  private final RemoteClusters remotes;
  private final RevocationBarrier revocationBarrier;
  private final SuspensionDetector suspensions;
  private final Async decoder;
  private final CatalogPoller poller = new CatalogPoller(this);
  private final FollowerCatalogs followers = new FollowerCatalogs();

  CatalogFetcher(
      CommitLoop loop,
      RemoteClusters remotes,
      RevocationBarrier revocationBarrier,
      SuspensionDetector suspensions,
      NodeExecutors executors) {
    this.suspensions = suspensions;
    decoder = new Async(executors, "catalog-decoder");
    this.loop = loop;
    this.remotes = remotes;
    this.revocationBarrier = revocationBarrier;
  }

  /** Returns a time up to which the committed state holds the leader's catalog changes. */
  OptionalLong getFreshAtNanos() {
    return poller.getFreshAtNanos();
  }

  void tick(Controller controller) {
    controller.update(
        getWallTimeMillis(), transaction -> followers.tick(transaction, getNanoTime()));
    poller.tick(controller);
  }

  void recordPoll(CatalogPoll poll) {
    boolean canEndWait = revocationBarrier.recordPoll(poll.reader(), poll.request());
    if (followers.recordPoll(poll) || canEndWait) {
      loop.wakeUp();
    }
  }

  /** See {@link FollowerCatalogs#limitFreshness}. */
  OptionalLong limitFreshness(ClusterInfo leader, CatalogPoll poll, OptionalLong freshAtNanos) {
    return followers.limitFreshness(leader, poll, freshAtNanos);
  }

  /** Completes with the committed {@code result} once enough clusters hold its change. */
  CompletableFuture<CommandResult> waitForMajority(ClusterInfo cluster, CommandResult result) {
    CompletableFuture<CommandResult> future = loop.createResult();
    followers.waitForMajority(
        cluster,
        result,
        getNanoTime(),
        () -> future.complete(result),
        future::completeExceptionally);
    return future;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void runAfterCommit(Runnable callback) {
    loop.runAfterCommit(callback);
  }

  @Override
  public void sendRequest(
      String cluster,
      CatalogRequest request,
      BiConsumer<Controller, Optional<CatalogResponse>> handler) {
    LeaderClient client = remotes.getClient(cluster);
    long sentAtNanos = getNanoTime();
    loop.runOnCompletion(
        MessageParts.fetchMessage(
                fetchBytes(client, revocationBarrier.describeAppliedKeys(request)),
                part -> fetchBytes(client, request.toBuilder().setNextPart(part).build()))
            .thenApplyAsync(
                bytes -> MetadataCodec.decompress(bytes, CatalogResponse.newBuilder()).build(),
                decoder),
        // After a suspension, the offset would count from a time that seems too recent.
        (controller, response) ->
            handler.accept(
                controller,
                sentAtNanos < suspensions.getResumedAtNanos()
                    ? response.map(update -> update.toBuilder().clearFreshOffsetNanos().build())
                    : response));
  }

  @Override
  public void scheduleTick(long delayNanos) {
    decoder.schedule(Duration.ofNanos(delayNanos), loop::wakeUp);
  }

  @Override
  public void close() {
    decoder.close();
  }

  private static CompletableFuture<byte[]> fetchBytes(LeaderClient client, CatalogRequest request) {
    return client.request(Action.CATALOG_FETCH, request.toByteArray(), REQUEST_TIMEOUT);
  }
}
