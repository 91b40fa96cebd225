package dev.convoy.server.metadata.leader;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Epochs;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.leadership.UnfollowedIndexGuard;
import dev.convoy.protocol.failover.EndSurvey;
import dev.convoy.protocol.failover.FailoverAgent;
import dev.convoy.protocol.failover.FallbackKeyLease;
import dev.convoy.protocol.failover.FallbackRenewer;
import dev.convoy.protocol.failover.LeaderAuthority;
import dev.convoy.protocol.failover.ManualPromotion;
import dev.convoy.protocol.failover.PeerRequest;
import dev.convoy.protocol.failover.RenewalPipeline;
import dev.convoy.protocol.failover.WriteLease;
import dev.convoy.protocol.replication.CopyStatus;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.LeaderClient;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.client.SuspensionDetector;
import dev.convoy.transport.Action;
import java.io.Closeable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link FailoverAgent} on the commit loop and its {@link FallbackRenewer} beside it, and
 * does their I/O.
 */
final class FailoverDriver implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverDriver.class);
  private static final Duration FALLBACK_INTERVAL = Duration.ofMillis(400);

  private static final int MAX_QUEUED_RENEWALS = 1_000;

  private final CommitLoop loop;
  private final RenewalPipeline pipeline;

  /** The requests and responses that the next tick handles, which may be during a commit. */
  private final Queue<Consumer<Controller>> renewals = new LinkedBlockingQueue<>();

  private final RemoteClusters remotes;
  private final ShardSurveyor surveyor;
  private final Supplier<ClusterInfo> committedCluster;
  private final Supplier<ClusterState> committedState;
  private final FallbackKeyLease fallbackKeyLease = new FallbackKeyLease();
  private final Async fallbackTimer;
  private volatile @Nullable FailoverAgent agent;
  private volatile DatedAuthority committedAuthority =
      new DatedAuthority(LeaderAuthority.NONE, CopyStatus.NEVER);
  private final SuspensionDetector suspensions;
  private long resumedAtNanos = CopyStatus.NEVER;
  private final List<CompletableFuture<CommandResult>> promotionResults = new ArrayList<>();
  private ClusterInfo loggedCluster = ClusterInfo.getDefaultInstance();

  /** An authority, and the last suspension that the agent knew of when it computed it. */
  private record DatedAuthority(LeaderAuthority authority, long resumedAtNanos) {}

  FailoverDriver(
      CommitLoop loop, LeaderContext context, RemoteClusters remotes, ShardSurveyor surveyor) {
    this.loop = loop;
    suspensions = context.suspensions();
    committedState = context.history()::getState;
    committedCluster = () -> committedState.get().cluster();
    pipeline = new RenewalPipeline(committedCluster, loop::runAfterCommit);
    fallbackTimer = new Async(context.executors(), "lease-renewal");
    this.remotes = remotes;
    this.surveyor = surveyor;
  }

  /** Call it on the loop, before any task. */
  void startAgent(Controller controller, BootPoll.Result boot) {
    agent =
        controller.compute(
            System.currentTimeMillis(),
            transaction -> new FailoverAgent(transaction, boot.isBoot(), System.nanoTime()));
    fallbackTimer.scheduleRepeatedly(FALLBACK_INTERVAL, this::sendFallbackRequests);
    if (boot.isFromCopies()) {
      LOGGER.warn("the controllers' Raft files are copies, so this boot counts as a restore");
      controller.update(System.currentTimeMillis(), Boots::markCopied);
    }
  }

  LeaderAuthority getAuthority() {
    DatedAuthority dated = committedAuthority;
    LeaderAuthority extended =
        agent == null ? dated.authority : getRenewer().extendAuthority(dated.authority);
    return dated.resumedAtNanos == suspensions.getResumedAtNanos()
        ? fallbackKeyLease.extendAuthority(extended, committedCluster.get(), dated.resumedAtNanos)
        : new LeaderAuthority(
            WriteLease.NONE, WriteLease.NONE, CopyStatus.NEVER, dated.authority.isBootRecorded());
  }

  CompletableFuture<FailoverMessage> handleRequest(FailoverMessage request, long confirmedAtNanos) {
    if (request.getKind() == FailoverMessage.Kind.KEYS) {
      return CompletableFuture.completedFuture(
          FallbackKeyLease.answerRequest(
              committedState.get(), request, System.nanoTime(), confirmedAtNanos));
    }
    FailoverMessage renewal =
        agent == null || !loop.isRunning()
            ? null
            : getRenewer()
                .tryAnswer(committedCluster, request, System.nanoTime(), confirmedAtNanos);
    if (renewal != null) {
      return CompletableFuture.completedFuture(renewal);
    }
    Function<Controller, FailoverMessage> handler =
        controller ->
            controller.compute(
                System.currentTimeMillis(),
                transaction ->
                    getAgent()
                        .handleRequest(transaction, request, System.nanoTime(), confirmedAtNanos));
    if (!RenewalPipeline.isRenewal(request) || renewals.size() >= MAX_QUEUED_RENEWALS) {
      return loop.submit(handler);
    }
    CompletableFuture<FailoverMessage> result = loop.createResult();
    addRenewal(
        controller -> {
          try {
            FailoverMessage response = handler.apply(controller);
            pipeline.releaseOutput(
                controller.getState().cluster(), true, () -> result.complete(response));
          } catch (RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  /** Completes once this cluster leads. Concurrent requests share one attempt. */
  CompletableFuture<CommandResult> promote(boolean force) {
    CompletableFuture<CommandResult> result = loop.createResult();
    Async.addCallbacks(
        loop.submit(
            _ -> {
              getAgent().requestPromotion(force, System.nanoTime());
              return promotionResults.add(result);
            }),
        _ -> {},
        result::completeExceptionally);
    return result;
  }

  void tick(Controller controller) {
    runAgent(controller, /* awaitsCommit= */ false);
  }

  private void runAgent(Controller controller, boolean awaitsCommit) {
    getAgent().recordWriteAbility(surveyor.canWrite(awaitsCommit), awaitsCommit, System.nanoTime());
    boolean wasYielding = getAgent().isYielding();
    resumedAtNanos = suspensions.getResumedAtNanos();
    getAgent().recordResumption(resumedAtNanos);
    for (int count = renewals.size(); count > 0; count--) {
      CommitLoop.runLogged(renewals.remove(), controller);
    }
    List<PeerRequest> requests =
        controller.compute(
            System.currentTimeMillis(),
            transaction -> getAgent().tick(transaction, System.nanoTime(), controller::isBehind));
    ClusterState state = controller.getState();
    if (getAgent().isYielding() && !wasYielding) {
      LOGGER.warn(
          "no shard can take writes, so this cluster lets its lease expire for a successor");
    }
    pipeline.releaseOutput(
        state.cluster(),
        RenewalPipeline.isRenewal(getAgent(), requests) && promotionResults.isEmpty(),
        () -> {
          committedAuthority = new DatedAuthority(getAgent().getAuthority(), resumedAtNanos);
          requests.forEach(this::sendRequest);
          surveyForSwitchover(state);
          reportLeadership(state);
        });
  }

  /** Keeps renewing and granting leases while the loop waits for a disk. */
  void tickDuringCommit(Controller controller) {
    getRenewer().recordCommitDelay(System.nanoTime());
    if (pipeline.isIndependentOfCommit(controller.getState().cluster())) {
      runAgent(controller, /* awaitsCommit= */ true);
    }
  }

  @Override
  public void close() {
    fallbackTimer.close();
  }

  private void sendFallbackRequests() {
    if (!loop.isRunning()) {
      return;
    }
    for (PeerRequest request : getRenewer().tick(committedCluster.get(), System.nanoTime())) {
      sendFallbackRequest(
          request,
          response ->
              getRenewer().handleResponse(committedCluster, request, response, System.nanoTime()));
    }
    for (PeerRequest request :
        fallbackKeyLease.tick(
            committedCluster.get(), committedAuthority.authority, System.nanoTime())) {
      sendFallbackRequest(
          request,
          response -> fallbackKeyLease.handleResponse(committedState.get(), request, response));
    }
  }

  private void sendFallbackRequest(
      PeerRequest request, Consumer<@Nullable FailoverMessage> handler) {
    Async.addCallbacks(
        fetchResponse(remotes.getClient(request.cluster()), request),
        response -> handler.accept(response),
        _ -> handler.accept(null));
  }

  private CompletableFuture<FailoverMessage> fetchResponse(
      LeaderClient client, PeerRequest request) {
    byte[] payload = remotes.announceControllers(request).toByteArray();
    return (RenewalPipeline.isRenewal(request.message())
            ? client.requestWithHedging(Action.FAILOVER, payload, FailoverAgent.REQUEST_TIMEOUT)
            : client.request(Action.FAILOVER, payload, FailoverAgent.REQUEST_TIMEOUT))
        .thenApply(bytes -> MetadataCodec.parse(FailoverMessage.parser(), bytes));
  }

  private FallbackRenewer getRenewer() {
    return getAgent().getFallbackRenewer();
  }

  private void addRenewal(Consumer<Controller> renewal) {
    renewals.add(renewal);
    loop.wakeUp();
  }

  private void sendRequest(PeerRequest request) {
    LeaderClient client = remotes.getClient(request.cluster());
    CompletableFuture<FailoverMessage> pendingResponse = fetchResponse(client, request);
    BiConsumer<Controller, Optional<FailoverMessage>> handler =
        (controller, response) -> {
          controller.update(
              System.currentTimeMillis(),
              transaction ->
                  getAgent()
                      .handleResponse(
                          transaction, request, response.orElse(null), System.nanoTime()));
          // Read after the update, which may have joined the sender's lineage.
          String lineage = controller.getState().cluster().getCatalog().getLineage();
          response.ifPresent(
              message -> {
                if (!message.getCluster().equals(request.cluster())) {
                  client.discardLearnedAddresses();
                } else if (message.getLineage().isEmpty() || message.getLineage().equals(lineage)) {
                  client.setControllerAddresses(message.getControllerAddressesList());
                } else {
                  client.skipAddresses(message.getControllerAddressesList());
                }
              });
        };
    if (RenewalPipeline.isRenewal(request.message())) {
      Async.addCallbacks(
          pendingResponse,
          response -> addRenewal(controller -> handler.accept(controller, Optional.of(response))),
          _ -> addRenewal(controller -> handler.accept(controller, Optional.empty())));
    } else {
      loop.runOnCompletion(pendingResponse, handler);
    }
  }

  private FailoverAgent getAgent() {
    return Objects.requireNonNull(agent);
  }

  private void surveyForSwitchover(ClusterState state) {
    EndSurvey survey = getAgent().planEndSurvey(state);
    if (survey != null || getAgent().isPromoting() || RoleChanges.isPending(state.cluster())) {
      loop.shortenNextTick();
    }
    if (survey != null) {
      surveyor.surveyEnds(survey);
    }
  }

  private void reportLeadership(ClusterState state) {
    logChanges(loggedCluster, state.cluster());
    loggedCluster = state.cluster();
    if (getAgent().isPromoting()) {
      return;
    }
    ManualPromotion.Failure failure = getAgent().getPromotionFailure();
    for (CompletableFuture<CommandResult> result : promotionResults) {
      if (failure == null) {
        result.complete(CommandResult.newBuilder().setVersion(state.version()).build());
      } else {
        result.completeExceptionally(
            new ConvoyException(
                failure == ManualPromotion.Failure.UNFOLLOWED_INDEX
                    ? ErrorCode.ILLEGAL_ARGUMENT
                    : ErrorCode.PROMOTION_FAILED,
                describeFailure(failure, state)));
      }
    }
    promotionResults.clear();
  }

  private void logChanges(ClusterInfo before, ClusterInfo after) {
    if (after.getEpoch() != before.getEpoch() || !after.getLeader().equals(before.getLeader())) {
      LOGGER.info(
          "cluster [{}] leads epoch {}", after.getLeader(), Epochs.format(after.getEpoch()));
    }
    if (!before.getUuid().isEmpty() && !after.getUuid().equals(before.getUuid())) {
      LOGGER.warn(
          "this cluster was restored from older disks: its UUID changes from [{}] to [{}]",
          before.getUuid(),
          after.getUuid());
    }
    if (Leadership.isWaitingAfterBoot(after) && !Leadership.isWaitingAfterBoot(before)) {
      LOGGER.info("this cluster has booted, and waits until its earlier leases have expired");
    }
    if (Completeness.mayLackWrites(after) != Completeness.mayLackWrites(before)) {
      LOGGER.info("reads are {}", Completeness.mayLackWrites(after) ? "incomplete" : "complete");
      List<String> missing = getAgent().listMissingGrantors(after, System.nanoTime());
      if (Leadership.isLeader(after) && !missing.isEmpty()) {
        LOGGER.info("the members {} grant no lease", missing);
      }
    }
  }

  private static String describeFailure(ManualPromotion.Failure failure, ClusterState state) {
    ClusterInfo cluster = state.cluster();
    String leader = cluster.getLeader();
    return "cluster [%s] was not promoted: ".formatted(cluster.getName())
        + switch (failure) {
          case NOT_ELECTED ->
              "for %d s, a majority of %s was unreachable or still granted the lease to [%s]"
                  .formatted(
                      ManualPromotion.TIMEOUT.toSeconds(),
                      cluster.getFailover().getGroupList(),
                      leader);
          case NOT_FOLLOWING ->
              "it cannot catch up with [%s], because an index is paused or not followed, or a shard is stale"
                  .formatted(leader);
          case NOT_CAUGHT_UP ->
              "it did not get every write of [%s] within %d s, so that cluster resumes"
                  .formatted(leader, ManualPromotion.DRAIN_TIMEOUT.toSeconds());
          case UNFOLLOWED_INDEX ->
              "it has the unfollowed indices or streams %s; copy the documents that you need to an index or stream of another name, delete the unfollowed ones here, and retry"
                  .formatted(UnfollowedIndexGuard.listUnfollowedNames(state));
          case UNLISTED ->
              "it is outside the group of [%s] or has a restricted certificate, so that cluster would go on answering complete reads; stop that cluster and set [force=true]"
                  .formatted(leader);
        };
  }
}
