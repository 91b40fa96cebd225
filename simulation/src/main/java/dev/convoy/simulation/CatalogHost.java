package dev.convoy.simulation;

import static dev.convoy.protocol.replication.CopyStatus.NEVER;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.FollowScope;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.CatalogResponse;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.catalog.CatalogPoll;
import dev.convoy.protocol.catalog.CatalogPoller;
import dev.convoy.protocol.catalog.DeletionCheck;
import dev.convoy.protocol.catalog.FollowerCatalogs;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Connects a {@link CatalogPoller} and {@link FollowerCatalogs} to the simulated network. */
final class CatalogHost implements CatalogPoller.Effects {
  private static final long REQUEST_TIMEOUT_NANOS = SECOND;

  private final ControllerProcess process;
  private final Region region;
  private final EventLoop loop;
  private final CatalogPoller poller = new CatalogPoller(this);
  private final FollowerCatalogs followers = new FollowerCatalogs();

  CatalogHost(ControllerProcess process) {
    this.process = process;
    region = process.region;
    loop = process.loop;
    region.world.catalogs.recordStart(region);
  }

  /** Returns the time for which the leader last vouched, or NEVER. */
  long getMirroredAtNanos() {
    return poller.getFreshAtNanos().orElse(NEVER);
  }

  void tick() {
    process.controller.update(
        getWallTimeMillis(), transaction -> followers.tick(transaction, getNanoTime()));
    poller.tick(process.controller);
    region.world.catalogs.changes.checkFreshState(
        process.getCommittedState(), loop.toTrueNanos(process.getCatalogFreshAtNanos()));
    if (process.getCommittedState().cluster().getCatalog().getPendingIndexCount() > 0) {
      region.machines.forEach(machine -> machine.execute(CatalogHost::checkDeletions));
    }
  }

  /** Calls {@code onAcknowledged} if the committed {@code result} reaches enough clusters. */
  void waitForMajority(CommandResult result, Runnable onAcknowledged) {
    followers.waitForMajority(
        process.getCommittedState().cluster(), result, getNanoTime(), onAcknowledged, _ -> {});
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }

  @Override
  public long getWallTimeMillis() {
    return loop.getWallTimeMillis();
  }

  @Override
  public void runAfterCommit(Runnable callback) {
    process.runAfterCommit(callback);
  }

  /** The maintenance ticks are frequent enough for polls to overlap. */
  @Override
  public void scheduleTick(long delayNanos) {}

  @Override
  public void sendRequest(
      String cluster,
      CatalogRequest request,
      BiConsumer<Controller, Optional<CatalogResponse>> handler) {
    var isCompleted = new AtomicBoolean();
    Consumer<Optional<CatalogResponse>> completion =
        response -> {
          if (!isCompleted.getAndSet(true)) {
            process.submitTask(
                () -> {
                  handler.accept(process.controller, response);
                  process.recordCatalogResponse();
                });
          }
        };
    loop.schedule(REQUEST_TIMEOUT_NANOS, () -> completion.accept(Optional.empty()));
    region
        .world
        .getRegion(cluster)
        .sendToController(
            loop.host,
            remote -> {
              Optional<CatalogResponse> response =
                  remote.catalog.answerRequest(region.name, request);
              region.world.network.send(remote.loop.host, loop, () -> completion.accept(response));
            });
  }

  private static void checkDeletions(NodeProcess node) {
    for (SimulatedCopy copy : node.copies.values()) {
      ShardPlacement shard = copy.getPlacement();
      if (PendingDeletions.isCheckDue(node.getState(), shard)
          && copy.getStatus().isSettledPrimary(shard.getTerm(), copy.getAppliedEnd())) {
        try {
          node.report(
              List.of(
                  DeletionCheck.createReport(
                      node.getState().cluster(), copy.getIndex(), shard, copy.getContents())));
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    }
  }

  private Optional<CatalogResponse> answerRequest(String reader, CatalogRequest request) {
    var poll = new CatalogPoll(reader, FollowScope.UNLIMITED, request, getNanoTime());
    followers.recordPoll(poll);
    ClusterState state = process.getCommittedState();
    long knownVersion = request.getKnownVersion();
    // A real controller commits an entry before it answers a reader that is ahead of it.
    if (!poll.isAnswerable(state.cluster())
        || (state.version() < knownVersion && process.isDeposed())) {
      return Optional.empty();
    }
    CatalogChecker catalogs = region.world.catalogs;
    // A real controller also sends a snapshot when it no longer retains the reader's version.
    boolean isRetained =
        knownVersion <= state.version()
            && catalogs.getVersionTag(region.metadata.getState(knownVersion))
                == request.getKnownVersionTag()
            && !region.world.scheduler.sampleBoolean(0.01);
    // A whole catalog takes several messages, so its transfer fails more often than others.
    if (!isRetained
        && !request.getChangesOnly()
        && region.world.faultsStarted
        && region.world.scheduler.sampleBoolean(0.6)) {
      return Optional.empty();
    }
    long baseVersion = isRetained ? knownVersion : 0;
    long freshAtNanos = process.getCatalogFreshAtNanos();
    CatalogResponse response =
        poll.createResponse(
            region.metadata.getState(baseVersion),
            state,
            region.metadata.computeDelta(baseVersion, state.version()),
            catalogs.getVersionTag(state),
            followers.limitFreshness(
                state.cluster(),
                poll,
                freshAtNanos == NEVER ? OptionalLong.empty() : OptionalLong.of(freshAtNanos)));
    if (!response.getOmittedRanges().isEmpty()) {
      region.world.countEvent("snapshots that omit frozen indices");
    }
    return Optional.of(response);
  }
}
