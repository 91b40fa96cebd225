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
import dev.convoy.transport.Action;
import java.io.Closeable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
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

  private final CommitLoop loop;
  private final RemoteClusters remotes;
  private final Async decoder = new Async("catalog-decoder");
  private final Map<String, Source> sources = new HashMap<>();
  private volatile OptionalLong freshAtNanos = OptionalLong.empty();

  CatalogFetcher(CommitLoop loop, RemoteClusters remotes) {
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
          .forEach(name -> fetchIfIdle(cluster, name));
    } else if (!Leadership.isJoining(cluster)) {
      fetchIfIdle(cluster, cluster.getLeader());
    }
  }

  @Override
  public void close() {
    decoder.close();
  }

  private void fetchIfIdle(ClusterInfo cluster, String name) {
    Position position = Position.of(cluster);
    Source existing = sources.get(name);
    Source source =
        existing != null && existing.position.equals(position)
            ? existing
            : new Source(position, cluster.getCatalog().getAppliedVersionTag());
    sources.put(name, source);
    if (source.inFlight || System.nanoTime() < source.retryAtNanos) {
      return;
    }
    source.inFlight = true;
    byte[] request =
        CatalogRequest.newBuilder()
            .setLineage(position.lineage())
            .setEpoch(position.epoch())
            .setKnownVersion(source.knownVersion)
            .setKnownVersionTag(source.knownVersionTag)
            .build()
            .toByteArray();
    loop.runAfterCommit(
        () -> {
          long sentAtNanos = System.nanoTime();
          loop.runOnCompletion(
              remotes
                  .getClient(name)
                  .request(Action.CATALOG_FETCH, request, REQUEST_TIMEOUT)
                  .thenApplyAsync(CatalogFetcher::decodeResponse, decoder),
              (controller, response) -> {
                source.inFlight = false;
                if (response.isEmpty()) {
                  source.retryAtNanos = System.nanoTime() + RETRY_DELAY_NANOS;
                } else if (source.equals(sources.get(name))
                    && source.position.equals(Position.of(controller.getState().cluster()))) {
                  applyResponse(controller, source, response.get(), sentAtNanos);
                }
              });
        });
  }

  private void applyResponse(
      Controller controller, Source source, CatalogResponse response, long sentAtNanos) {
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
    source.position = Position.of(controller.getState().cluster());
    source.knownVersion = response.getUpdate().getVersion();
    source.knownVersionTag = response.getVersionTag();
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

  private static CatalogResponse decodeResponse(byte[] bytes) {
    CatalogResponse response = MetadataCodec.decompress(CatalogResponse.parser(), bytes);
    return response.toBuilder()
        .setUpdate(MetadataCodec.internMappings(response.getUpdate()))
        .build();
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
    Position position;

    /** Runs ahead of the persisted version over updates that change nothing. */
    long knownVersion;

    long knownVersionTag;
    long retryAtNanos = Long.MIN_VALUE;
    boolean inFlight;

    Source(Position position, long knownVersionTag) {
      this.position = position;
      this.knownVersion = position.appliedVersion();
      this.knownVersionTag = knownVersionTag;
    }
  }
}
