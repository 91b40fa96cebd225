package dev.convoy.server.metadata.leader;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandRequest;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.MetadataFetchRequest;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.failover.CatalogLeases;
import dev.convoy.protocol.failover.DeletionBarrier;
import dev.convoy.protocol.failover.LeaderAuthority;
import dev.convoy.protocol.failover.LeadershipConfirmation;
import dev.convoy.protocol.failover.RevocationBarrier;
import dev.convoy.protocol.replication.CopyStatus;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.server.metadata.client.Async;
import java.io.Closeable;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that a controller does during one Raft term as the leader. */
public final class LeaderSession implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderSession.class);
  private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LeaderContext context;
  private final CommitLoop loop;
  private final ShardSurveyor surveyor;
  private final ImpairmentSurveyor impairments;
  private final CatalogFetcher catalogFetcher;
  private final FailoverDriver failover;
  private final LeadershipConfirmation confirmation;
  private final CatalogLeases catalogLeases;
  private final RevocationBarrier revocationBarrier;
  private final DeletionBarrier deletionBarrier = new DeletionBarrier();
  private final RolloverPacer rolloverPacer = new RolloverPacer(System.nanoTime());
  private final StoreCommandPacer storePacer = new StoreCommandPacer(System.nanoTime());

  private long lastMaintenanceNanos = System.nanoTime();

  public LeaderSession(LeaderContext context) {
    this.context = context;
    confirmation = new LeadershipConfirmation(context.raftTerm());
    catalogLeases = new CatalogLeases(context.history().getState().version(), System.nanoTime());
    revocationBarrier = new RevocationBarrier(catalogLeases);
    loop = new CommitLoop(context);
    surveyor = new ShardSurveyor(context.transport(), loop);
    impairments =
        new ImpairmentSurveyor(context.transport(), context.raft(), loop, context.detector());
    var remotes = new RemoteClusters(context);
    catalogFetcher =
        new CatalogFetcher(
            loop, remotes, revocationBarrier, context.suspensions(), context.executors());
    failover = new FailoverDriver(loop, context, remotes, surveyor);
    loop.start(
        controller -> failover.startAgent(controller, BootPoll.detectBoot(context).join()),
        this::runBackgroundWork,
        failover::tickDuringCommit);
  }

  public boolean isActive() {
    return loop.isRunning() && context.raft().getLeaderTerm() == context.raftTerm();
  }

  public CompletableFuture<CommandResult> execute(CommandRequest request) {
    if (hasExpired(request)) {
      return CompletableFuture.completedFuture(createLeaseRefusal());
    }
    CompletableFuture<CommandResult> outcome = runRequest(request);
    if (!request.hasPromotion()
        && !request.getIsBarrier()
        && !CatalogLeases.isUserChange(request.getCommand())) {
      return outcome;
    }
    // A refusal waits too: it can tell a client that its earlier attempt has made the change.
    return outcome
        .exceptionallyCompose(
            failure ->
                Async.unwrapFailure(failure) instanceof ConvoyException error
                        && !error.isServerFailure()
                    ? waitUntilApplied(context.history().getState().version())
                        .thenCompose(_ -> outcome)
                    : outcome)
        .thenCompose(result -> waitUntilApplied(result.getVersion()).thenApply(_ -> result));
  }

  private boolean hasExpired(CommandRequest request) {
    return request.hasLease()
        && context.requestLeases().received.hasExpired(LeaseGrant.fromProto(request.getLease()));
  }

  private CommandResult createLeaseRefusal() {
    return CommandResult.newBuilder()
        .setLeaseRefusedAt(context.requestLeases().readClock().toProto())
        .build();
  }

  private CompletableFuture<?> waitUntilApplied(long version) {
    CompletableFuture<Long> applied = loop.createResult();
    catalogLeases.waitUntilApplied(version, System.nanoTime(), () -> applied.complete(version));
    return applied;
  }

  private CompletableFuture<CommandResult> runRequest(CommandRequest request) {
    if (request.hasPromotion()) {
      return failover.promote(request.getPromotion().getForce());
    }
    if (request.getIsBarrier()) {
      // Barriers are frequent, and their receipts would evict those of changes.
      return loop.confirmLeadership()
          .thenCompose(_ -> completeBarrier(request.getAwaitsGroup()))
          .thenCompose(
              result ->
                  request.getAwaitsRevocations()
                      ? waitForRevocations(result)
                      : CompletableFuture.completedFuture(result));
    }
    if (DeletionBarrier.appliesTo(context.history().getState().cluster(), request.getCommand())) {
      CompletableFuture<CommandRequest> released = loop.createResult();
      deletionBarrier.waitForRenewal(
          System.nanoTime(), () -> released.complete(request), released::completeExceptionally);
      return released.thenCompose(this::submitCommand);
    }
    long delayNanos =
        request.getCommand().hasRollover()
            ? rolloverPacer.reserveDelayNanos(System.nanoTime())
            : storePacer.reserveDelayNanos(
                request.getCommand().getStore(),
                context.history().getState().nodes().size(),
                System.nanoTime());
    return delayNanos == 0
        ? submitCommand(request)
        : new CompletableFuture<CommandRequest>()
            .completeOnTimeout(request, delayNanos, TimeUnit.NANOSECONDS)
            .thenCompose(this::submitCommand);
  }

  private CompletableFuture<CommandResult> completeBarrier(boolean awaitsGroup) {
    ClusterState state = context.history().getState();
    CommandResult.Builder result = CommandResult.newBuilder().setVersion(state.version());
    if (!awaitsGroup) {
      return CompletableFuture.completedFuture(result.build());
    }
    if (CatalogMarks.lacksLastChange(state.cluster())) {
      return loop.submit(
              controller -> {
                controller.update(System.currentTimeMillis(), CatalogMarks::ensureLastChange);
                return true;
              })
          .thenCompose(_ -> completeBarrier(awaitsGroup));
    }
    CatalogMarks.findLastChange(state.cluster()).ifPresent(result::setCatalogOrigin);
    return catalogFetcher.waitForMajority(state.cluster(), result.build());
  }

  /** A follower revokes only its local keys, which no other cluster has. */
  private CompletableFuture<CommandResult> waitForRevocations(CommandResult result) {
    if (!Leadership.isLeader(context.history().getState().cluster())) {
      return CompletableFuture.completedFuture(result);
    }
    CompletableFuture<CommandResult> released = loop.createResult();
    revocationBarrier.waitForMembers(
        System.nanoTime(),
        members ->
            released.complete(result.toBuilder().addAllUnconfirmedClusters(members).build()));
    loop.wakeUp();
    return released;
  }

  private CompletableFuture<CommandResult> submitCommand(CommandRequest request) {
    Command command = request.getCommand();
    return loop.submit(
            controller -> {
              // The loop orders the commands, and this one may have waited since its arrival.
              if (hasExpired(request)) {
                return createLeaseRefusal();
              }
              controller.setLeaseHeld(holdsLease(controller));
              catalogLeases.checkCommand(command, System.nanoTime());
              CommandResult result =
                  loop.executeCommand(controller, request.getCommandId(), command);
              catalogLeases.recordCommand(command, result.getVersion());
              if (command.hasRegisterNode()) {
                context
                    .detector()
                    .recordHeartbeat(
                        command.getRegisterNode().getNode().getName(),
                        result.getSessionId(),
                        System.nanoTime());
              }
              return result;
            })
        .thenCompose(
            result ->
                catalogFetcher.waitForMajority(context.history().getState().cluster(), result));
  }

  CatalogFetcher getCatalogFetcher() {
    return catalogFetcher;
  }

  public CompletableFuture<FailoverMessage> handleFailoverRequest(FailoverMessage request) {

    return failover
        .handleRequest(request, getConfirmedAtNanos())
        .thenApply(
            response ->
                response.toBuilder()
                    .addAllControllerAddresses(context.controllers().getAddresses().values())
                    .build());
  }

  /** Records another controller's answer to a heartbeat that was sent at {@code sentAtNanos}. */
  public void recordPeerTerm(String peer, long term, long sentAtNanos) {
    confirmation.recordPeerTerm(peer, term, sentAtNanos);
  }

  public boolean needsConfirmationFrom(String peer) {
    return confirmation.needsConfirmationFrom(context.raft().getMembers(), peer, System.nanoTime());
  }

  CompletableFuture<Boolean> confirmLeadership() {
    return loop.confirmLeadership();
  }

  public void wakeUp() {
    loop.wakeUp();
  }

  void recordFetch(MetadataFetchRequest request) {
    catalogLeases.recordAppliedVersion(
        request.getLeaseHolderId(), request.getKnownVersion(), System.nanoTime());
  }

  public ControllerStatus answerHeartbeat(ControllerHeartbeat heartbeat) {
    // The times are read before the state, which therefore holds everything that they vouch for.
    LeaderAuthority authority = failover.getAuthority();
    long confirmedAtNanos = getConfirmedAtNanos();
    long mirroredAtNanos = getMirroredAtNanos();
    return catalogLeases
        .grantLease(
            heartbeat,
            confirmedAtNanos,
            System.nanoTime(),
            () ->
                authority.createStatus(
                    context.history().getState(),
                    confirmedAtNanos,
                    mirroredAtNanos,
                    System.nanoTime()))
        .setRaftTerm(context.raftTerm())
        .setAnnouncedEpoch(
            catalogLeases.getAnnouncedEpoch(context.history().getState(), System.nanoTime()))
        .setNoWritableShard(surveyor.lacksWritableShard())
        .build();
  }

  /** Returns a time before which every acknowledged catalog change is in the committed state. */
  OptionalLong getCatalogFreshAtNanos() {
    LeaderAuthority authority = failover.getAuthority();
    long confirmedAtNanos = getConfirmedAtNanos();
    long mirroredAtNanos = getMirroredAtNanos();
    long freshAtNanos =
        authority.getCatalogFreshAtNanos(
            context.history().getState().cluster(), confirmedAtNanos, mirroredAtNanos);
    return freshAtNanos == CopyStatus.NEVER ? OptionalLong.empty() : OptionalLong.of(freshAtNanos);
  }

  @Override
  public void close() {
    loop.stop();
    failover.close();
    catalogFetcher.close();
  }

  private long getConfirmedAtNanos() {
    long confirmedAtNanos =
        confirmation.getConfirmedAtNanos(context.raft().getMembers(), System.nanoTime());
    return isActive() ? discardIfSuspendedSince(confirmedAtNanos) : CopyStatus.NEVER;
  }

  private long getMirroredAtNanos() {
    return discardIfSuspendedSince(catalogFetcher.getFreshAtNanos().orElse(CopyStatus.NEVER));
  }

  private long discardIfSuspendedSince(long nanos) {
    return nanos < context.suspensions().getResumedAtNanos() ? CopyStatus.NEVER : nanos;
  }

  private boolean holdsLease(Controller controller) {
    return failover
        .getAuthority()
        .holdsWriteLease(controller.getState().cluster(), System.nanoTime());
  }

  private void runBackgroundWork(Controller controller) {
    long nowNanos = System.nanoTime();
    for (NodeInfo node : controller.getState().nodes().values()) {
      boolean alive = context.detector().isAlive(node, nowNanos);
      if (alive != node.getAlive()) {
        LOGGER.info("node [{}] is {}", node.getName(), alive ? "alive again" : "unreachable");
        controller.setNodeAlive(node.getName(), alive, System.currentTimeMillis());
      }
      if (context.detector().isOverdue(node, nowNanos)) {
        loop.shortenNextTick();
      }
      if (Boots.isCoveredByRestore(controller.getState().cluster(), node.getSessionId())
          && context.detector().hasRecentHeartbeat(node, nowNanos)) {
        controller.update(
            System.currentTimeMillis(),
            transaction -> Boots.recordSurvivingSession(transaction, node.getSessionId()));
      }
    }
    deletionBarrier.tick(
        controller.getState().cluster(), failover.getAuthority().writeLease(), nowNanos);
    revocationBarrier.tick(context.history().getState(), nowNanos);
    failover.tick(controller);
    catalogFetcher.tick(controller);
    if (nowNanos - lastMaintenanceNanos >= MAINTENANCE_INTERVAL_NANOS) {
      lastMaintenanceNanos = nowNanos;
      surveyor.tick(controller);
      impairments.tick(controller);
      controller.setLeaseHeld(holdsLease(controller));
      controller.tick(System.currentTimeMillis());
      controller.takePlacementLog().forEach(LOGGER::info);
    }
  }
}
