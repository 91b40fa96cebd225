package dev.convoy.server.metadata;

import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.CatalogResponse;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.CatalogAdoption;
import dev.convoy.protocol.controller.CatalogMirror;
import dev.convoy.protocol.controller.ClusterSettings;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.protocol.controller.RoleChanges;
import dev.convoy.protocol.controller.Transaction;
import dev.convoy.protocol.failover.WriteLease;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Action;
import java.io.Closeable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Long-polls other clusters' catalogs: the leader's on a follower, and on a new leader those of the
 * clusters whose tails it has yet to recover. Every failure is retried.
 */
final class CatalogFetcher implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogFetcher.class);

  /** Long enough for a snapshot. The failover messages notice a silent controller sooner. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long ERROR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * While the catalog is unchanged, polls overlap at this interval. A rollover would otherwise wait
   * up to a round trip for the next poll, and so would the new index's events.
   */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private static final int MAX_OVERLAPPING_POLLS = 4;

  private final CommitLoop loop;
  private final RemoteClusters remotes;
  private final Async decoder;
  private final Map<String, Source> sources = new HashMap<>();
  private volatile OptionalLong freshAtNanos = OptionalLong.empty();

  CatalogFetcher(CommitLoop loop, RemoteClusters remotes, NodeExecutors executors) {
    decoder = new Async(executors, "catalog-decoder");
    this.loop = loop;
    this.remotes = remotes;
  }

  /** Returns a time up to which the committed state holds the leader's catalog changes. */
  OptionalLong getFreshAtNanos() {
    return freshAtNanos;
  }

  void tick(Controller controller) {
    ClusterInfo cluster = controller.getState().cluster();
    if (RoleChanges.isPending(cluster)) {
      return;
    }
    if (Leadership.isLeader(cluster)) {
      ClusterSettings.getRemoteSeeds(cluster).keySet().stream()
          .filter(controller::isTailPending)
          .forEach(name -> fetchIfDue(cluster, name));
    } else if (!Leadership.isJoining(cluster)) {
      fetchIfDue(cluster, cluster.getLeader());
    }
  }

  @Override
  public void close() {
    decoder.close();
  }

  private void fetchIfDue(ClusterInfo cluster, String name) {
    Position position = Position.of(cluster);
    Source existing = sources.get(name);
    Source source =
        existing != null && existing.position.equals(position)
            ? existing
            : new Source(position, cluster.getCatalog().getAppliedVersionTag());
    sources.put(name, source);
    long nowNanos = System.nanoTime();
    if (!source.isPollDue(nowNanos)) {
      return;
    }
    source.inFlightCount++;
    source.nextPollNanos = nowNanos + POLL_INTERVAL.toNanos();
    if (source.isUnchanged) {
      CompletableFuture.delayedExecutor(
              POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
          .execute(loop::wakeUp);
    }
    long baseVersion = source.knownVersion;
    CatalogRequest request =
        CatalogRequest.newBuilder()
            .setLineage(position.lineage())
            .setEpoch(position.epoch())
            .setKnownVersion(source.knownVersion)
            .setKnownVersionTag(source.knownVersionTag)
            .build();
    loop.runAfterCommit(
        () -> {
          long sentAtNanos = System.nanoTime();
          loop.runOnCompletion(
              fetchResponse(remotes.getClient(name), request),
              (controller, response) -> {
                source.inFlightCount--;
                if (response.isEmpty()) {
                  source.isUnchanged = false;
                  source.retryAtNanos = System.nanoTime() + RETRY_DELAY_NANOS;
                } else if (source.equals(sources.get(name))
                    && source.position.equals(Position.of(controller.getState().cluster()))
                    && !source.isOvertaken(baseVersion, response.get())) {
                  applyResponse(controller, name, source, response.get(), sentAtNanos);
                }
              });
        });
  }

  private void applyResponse(
      Controller controller,
      String name,
      Source source,
      CatalogResponse response,
      long sentAtNanos) {
    boolean isLeader = Leadership.isLeader(controller.getState().cluster());
    try {
      controller.update(
          System.currentTimeMillis(), transaction -> applyUpdate(transaction, response));
    } catch (RuntimeException failure) {
      LOGGER.warn(
          "could not apply the catalog of [{}]",
          response.getUpdate().getCluster().getName(),
          failure);
      source.retryAtNanos = System.nanoTime() + ERROR_DELAY_NANOS;
      return;
    }
    source.isUnchanged = !isLeader && !response.getUpdate().hasCluster();
    // A new source discards the overlapping polls, which would repeat this change.
    Source next =
        source.isUnchanged ? source : new Source(Position.of(controller.getState().cluster()), 0);
    next.knownVersion = response.getUpdate().getVersion();
    next.knownVersionTag = response.getVersionTag();
    sources.put(name, next);
    if (!isLeader && response.hasFreshOffsetNanos()) {
      loop.runAfterCommit(
          () ->
              freshAtNanos =
                  OptionalLong.of(
                      sentAtNanos + WriteLease.discountClockDrift(response.getFreshOffsetNanos())));
    }
  }

  private static void applyUpdate(Transaction transaction, CatalogResponse response) {
    MetadataDelta update = response.getUpdate();
    if (Leadership.isLeader(transaction.getCluster())) {
      CatalogAdoption.apply(transaction, update);
    } else if (update.hasCluster()) {
      CatalogMirror.apply(transaction, update);
      transaction.updateCluster(
          cluster -> cluster.getCatalogBuilder().setAppliedVersionTag(response.getVersionTag()));
    }
  }

  private CompletableFuture<CatalogResponse> fetchResponse(
      LeaderClient client, CatalogRequest request) {
    return MessageParts.fetchMessage(
            sendRequest(client, request),
            part -> sendRequest(client, CatalogRequest.newBuilder().setNextPart(part).build()))
        .thenApplyAsync(
            bytes -> MetadataCodec.decompress(bytes, CatalogResponse.newBuilder()).build(),
            decoder);
  }

  private static CompletableFuture<byte[]> sendRequest(
      LeaderClient client, CatalogRequest request) {
    return client.request(Action.CATALOG_FETCH, request.toByteArray(), REQUEST_TIMEOUT);
  }

  /** The persisted state that a fetch continues from. If it changes, the response is discarded. */
  private record Position(String lineage, long epoch, String leader, long appliedVersion) {
    static Position of(ClusterInfo cluster) {
      return new Position(
          cluster.getCatalog().getLineage(),
          cluster.getEpoch(),
          cluster.getLeader(),
          CatalogMirror.getAppliedVersion(cluster));
    }
  }

  private static final class Source {
    final Position position;

    /** Runs ahead of the persisted version over updates that change nothing. */
    long knownVersion;

    long knownVersionTag;
    long retryAtNanos = Long.MIN_VALUE;
    long nextPollNanos;
    int inFlightCount;

    /** Whether the latest response changed nothing. */
    boolean isUnchanged;

    Source(Position position, long knownVersionTag) {
      this.position = position;
      this.knownVersion = position.appliedVersion();
      this.knownVersionTag = knownVersionTag;
    }

    boolean isPollDue(long nowNanos) {
      boolean mayOverlap =
          isUnchanged && inFlightCount < MAX_OVERLAPPING_POLLS && nowNanos >= nextPollNanos;
      return nowNanos >= retryAtNanos && (inFlightCount == 0 || mayOverlap);
    }

    /**
     * Returns whether a later version was read after the poll from {@code baseVersion} was sent.
     */
    boolean isOvertaken(long baseVersion, CatalogResponse response) {
      return baseVersion != knownVersion && response.getUpdate().getVersion() < knownVersion;
    }
  }
}
