package dev.convoy.simulation;

import static dev.convoy.protocol.replication.CopyStatus.NEVER;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.CatalogAdoption;
import dev.convoy.protocol.controller.CatalogExport;
import dev.convoy.protocol.controller.CatalogMirror;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.protocol.controller.RoleChanges;
import java.util.HashMap;
import java.util.Map;

/** Moves catalog updates between controllers, and tracks the catalog's freshness. */
final class CatalogHost {
  private static final long REQUEST_TIMEOUT_NANOS = SECOND;

  private final ControllerProcess process;
  private final Region region;
  private final EventLoop loop;
  private final Map<String, Request> pendingRequests = new HashMap<>();
  private long mirroredAtNanos = NEVER;

  /** The persisted state that a fetch continues from. If it changes, the response is discarded. */
  private record Position(String lineage, long epoch, String leader, long appliedVersion) {}

  private record Request(String source, Position position, long sentAtNanos) {}

  CatalogHost(ControllerProcess process) {
    this.process = process;
    region = process.region;
    loop = process.loop;
  }

  /** Returns the time for which the leader last vouched, or NEVER. */
  long getMirroredAtNanos() {
    return mirroredAtNanos;
  }

  void tick() {
    ClusterInfo cluster = process.controller.getState().cluster();
    if (RoleChanges.isPending(cluster)) {
      return;
    }
    if (Leadership.isLeader(cluster)) {
      World.REGION_NAMES.stream()
          .filter(process.controller::isTailPending)
          .forEach(this::fetchIfIdle);
    } else if (!Leadership.isJoining(cluster)) {
      fetchIfIdle(cluster.getLeader());
    }
  }

  private Position getPosition() {
    ClusterInfo cluster = process.controller.getState().cluster();
    return new Position(
        cluster.getCatalog().getLineage(),
        cluster.getEpoch(),
        cluster.getLeader(),
        CatalogMirror.getAppliedVersion(cluster));
  }

  private void fetchIfIdle(String source) {
    Request pending = pendingRequests.get(source);
    if (pending == null || loop.getNanoTime() - pending.sentAtNanos > REQUEST_TIMEOUT_NANOS) {
      var request = new Request(source, getPosition(), loop.getNanoTime());
      pendingRequests.put(source, request);
      process.runAfterCommit(
          () ->
              region
                  .world
                  .getRegion(source)
                  .sendToController(
                      loop.host, remote -> remote.catalog.answerRequest(this, request)));
    }
  }

  private void answerRequest(CatalogHost reader, Request request) {
    ClusterState state = process.getCommittedState();
    Position position = request.position;
    if (state.version() < position.appliedVersion
        || !CatalogExport.isReadable(
            state.cluster(), reader.region.name, position.lineage, position.epoch)) {
      return;
    }
    // A real controller sends a snapshot when it no longer retains the reader's version.
    long baseVersion = region.world.scheduler.sampleBoolean(0.01) ? 0 : position.appliedVersion;
    MetadataDelta update =
        CatalogExport.export(
            region.metadata.getState(baseVersion),
            state,
            region.metadata.computeDelta(baseVersion, state.version()),
            reader.region.name);
    long freshAtNanos = loop.convertTime(process.getCatalogFreshAtNanos(), request.sentAtNanos);
    region.world.network.send(
        loop.host,
        reader.loop,
        () -> reader.process.submitTask(() -> reader.applyUpdate(request, update, freshAtNanos)));
  }

  private void applyUpdate(Request request, MetadataDelta update, long freshAtNanos) {
    if (!pendingRequests.remove(request.source, request)
        || !request.position.equals(getPosition())) {
      return;
    }
    if (request.position.leader.equals(region.name)) {
      process.controller.update(
          loop.getWallTimeMillis(), transaction -> CatalogAdoption.apply(transaction, update));
    } else {
      process.controller.update(
          loop.getWallTimeMillis(), transaction -> CatalogMirror.apply(transaction, update));
      process.runAfterCommit(() -> mirroredAtNanos = Math.max(mirroredAtNanos, freshAtNanos));
    }
  }
}
