package dev.convoy.server.metadata;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandRequest;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.MetadataFetchRequest;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.Promotion;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.model.proto.SenderCluster;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.model.proto.ShardSurveyRequest;
import dev.convoy.protocol.failover.ManualPromotion;
import dev.convoy.protocol.failover.WriteObstacle;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.CommandLeases;
import dev.convoy.server.metadata.client.ControllerDirectory;
import dev.convoy.server.metadata.client.DeletionChecker;
import dev.convoy.server.metadata.client.ImpairmentSampler;
import dev.convoy.server.metadata.client.LeaderClient;
import dev.convoy.server.metadata.client.LoadSampler;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.metadata.client.NotLeaderResponse;
import dev.convoy.server.metadata.client.SearchCounts;
import dev.convoy.server.metadata.client.ShardSampler;
import dev.convoy.server.metadata.client.StateReplica;
import dev.convoy.server.metadata.client.SuspensionDetector;
import dev.convoy.server.metadata.leader.LeaderSession;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Action;
import dev.convoy.transport.Peer;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's {@link MetadataService}, and its controller if the configuration lists it as one. */
public final class MetadataNode implements MetadataService, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataNode.class);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofDays(3650);
  private static final Duration LEASE_RETRY_DELAY = Duration.ofMillis(1);
  private static final Duration BLOCKED_RETRY_DELAY = Duration.ofMillis(100);

  /** Covers a switchover, the wait after a boot, and the first lease of a new Raft leader. */
  private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(20);

  private final NodeConfig config;
  private final Transport transport;
  private final Async timer;
  private final Async samplerThread;
  private final Async loadTimer;

  /** A check can read a whole merged index, which must not delay a survey. */
  private final Async deletionCheckThread;

  private final @Nullable ControllerNode controller;
  private final LeaderClient client;
  private final StateReplica replica;
  private final Heartbeats heartbeats;
  private final SuspensionDetector suspensions =
      new SuspensionDetector(System::currentTimeMillis, System::nanoTime);
  private final RequestLeases requestLeases =
      new RequestLeases(
          new SecureRandom().nextLong(), System::nanoTime, suspensions::getResumedAtNanos);
  private final SearchCounts searchCounts = new SearchCounts();
  private final ControllerAdministration administration;
  private volatile @Nullable String registrationRefusal;

  private MetadataNode(
      NodeConfig config,
      String diskClusterUuid,
      Transport transport,
      ControllerDirectory controllers,
      NodeExecutors executors)
      throws IOException {
    timer = new Async(executors, "metadata-timer");
    samplerThread = new Async(executors, "shard-sampler");
    loadTimer = new Async(executors, "load-sampler");
    deletionCheckThread = new Async(executors, "deletion-check");
    this.config = config;
    this.transport = transport;
    controller =
        controllers.getConfiguredNames().contains(config.nodeName())
            ? new ControllerNode(
                config,
                diskClusterUuid,
                controllers,
                transport,
                suspensions,
                requestLeases,
                executors)
            : null;
    client = new LeaderClient(transport, List.copyOf(controllers.getAddresses().values()));
    replica = new StateReplica(client, diskClusterUuid, controllers, executors);
    heartbeats =
        new Heartbeats(
            config.nodeName(),
            transport,
            controllers,
            client,
            replica,
            suspensions,
            this::findSession);
    administration =
        new ControllerAdministration(transport, controllers, controller, this::acceptRollback);
  }

  /**
   * Starts the node's control plane. With no configured controller, this node is the only one.
   *
   * @param diskClusterUuid the original UUID of the data directory's cluster, or "" if it is empty
   * @param storedControllers addresses by name of controllers that the configuration may lack
   */
  public static MetadataNode start(
      NodeConfig config,
      String diskClusterUuid,
      Map<String, String> storedControllers,
      Transport transport,
      NodeExecutors executors)
      throws IOException {
    var controllers = new ControllerDirectory(config);
    storedControllers.forEach(controllers::addIfAbsent);
    var node = new MetadataNode(config, diskClusterUuid, transport, controllers, executors);
    node.registerHandlers();
    node.replica.addListener((state, _) -> node.heartbeats.recordState(state));
    node.replica.addListener(
        (state, _) -> {
          controllers.recordState(state);
          node.heartbeats.startMissing();
        });
    if (node.controller != null) {
      // The configuration may not list that leader, and the node has no state until it finds it.
      node.controller.setLeaderMessageListener(node.heartbeats::startMissing);
    }
    node.heartbeats.startMissing();
    return node;
  }

  /** Lets the controller survey this node's shards, for lifecycle policies and switchovers. */
  public void attachShards(ShardService shards) {
    addListener(new DeletionChecker(config.nodeName(), this, shards, deletionCheckThread));
    ImpairmentSampler.registerHandlers(
        transport, shards::getLogWait, LoadSampler.start(loadTimer, shards::takeWriteStatistics));
    var sampler = new ShardSampler(config.nodeName(), shards, this, searchCounts);
    transport.registerRequestHandler(
        Action.SHARD_SURVEY,
        (_, payload) ->
            CompletableFuture.supplyAsync(
                () ->
                    sampler
                        .sampleShards(MetadataCodec.parse(ShardSurveyRequest.parser(), payload))
                        .toByteArray(),
                samplerThread));
  }

  @Override
  public ClusterState getState() {
    return replica.getState();
  }

  @Override
  public CompletableFuture<Registration> register(RegisterNode disk) {
    Command.Builder command = Command.newBuilder().setRegisterNode(disk);
    command
        .getRegisterNodeBuilder()
        .getNodeBuilder()
        .setName(config.nodeName())
        .setZone(config.zone())
        .setTransportAddress(config.transport().advertisedAddress())
        .setHttpAddress(config.http().advertisedAddress())
        .setSupportedFeatureLevel(FeatureLevel.LATEST.getNumber())
        .setRunsController(controller != null)
        .setHoldsData(config.holdsData())
        .setHasObjectStore(config.holdsData() && config.objectStore() != null)
        .setRestoresFromCopies(config.holdsData() && config.objectStore() == null);
    return sendUntilAdmitted(command.build(), this::recordRegistrationRefusal)
        .thenCompose(
            result -> {
              if (controller != null) {
                controller.onRegistered();
              }
              heartbeats.setSessionId(result.getSessionId());
              replica.fetchFrom(result.getVersion());
              return waitForState(result, REGISTRATION_TIMEOUT);
            })
        .thenApply(result -> new Registration(result.getSessionId(), result.getDiskIsCurrent()));
  }

  /** Returns why the controllers last refused this node's registration, or null. */
  public @Nullable String findRegistrationRefusal() {
    return registrationRefusal;
  }

  /**
   * Calls {@code listener} if the controllers have lost the state that this node holds. The node
   * gets no further state or lease, and has to boot again.
   */
  public void addRollbackListener(Consumer<ConvoyException> listener) {
    Async.addCallbacks(replica.getRollback(), listener, _ -> {});
  }

  @Override
  public void addListener(Listener listener) {
    replica.addListener(listener);
  }

  @Override
  public void addEarlyListener(Listener listener) {
    replica.addEarlyListener(listener);
  }

  @Override
  public CompletableFuture<CommandResult> submit(Command command) {
    return sendWithRetries(CommandRequest.newBuilder().setCommand(command), COMMAND_TIMEOUT)
        .thenCompose(result -> waitForState(result, COMMAND_TIMEOUT));
  }

  @Override
  public CompletableFuture<?> synchronizeState() {
    return sendBarrier(CommandRequest.newBuilder());
  }

  @Override
  public CompletableFuture<?> synchronizeGroup() {
    return sendBarrier(CommandRequest.newBuilder().setAwaitsGroup(true));
  }

  @Override
  public CompletableFuture<List<String>> synchronizeRevocations() {
    return sendBarrier(CommandRequest.newBuilder().setAwaitsGroup(true).setAwaitsRevocations(true))
        .thenApply(CommandResult::getUnconfirmedClustersList);
  }

  @Override
  public long getKeysFreshAtNanos() {
    return heartbeats.getTracker().getKeysFreshAtNanos();
  }

  private CompletableFuture<CommandResult> sendBarrier(CommandRequest.Builder barrier) {
    barrier
        .setCommand(Command.newBuilder().setReportShards(ShardReports.getDefaultInstance()))
        .setIsBarrier(true);
    return sendWithRetries(barrier, COMMAND_TIMEOUT)
        .thenCompose(result -> waitForState(result, COMMAND_TIMEOUT));
  }

  /** Makes this cluster the leader. With {@code force} it leaves its group if it has to. */
  public CompletableFuture<CommandResult> promote(boolean force) {
    return sendWithRetries(
            CommandRequest.newBuilder().setPromotion(Promotion.newBuilder().setForce(force)),
            ManualPromotion.TIMEOUT.plus(COMMAND_TIMEOUT))
        .thenCompose(result -> waitForState(result, COMMAND_TIMEOUT));
  }

  @Override
  public void countSearch(long indexUuid) {
    searchCounts.countSearch(indexUuid);
  }

  @Override
  public long getCatalogFreshAtNanos() {
    return heartbeats.getTracker().getCatalogFreshAtNanos();
  }

  @Override
  public ReadAdmission createReadAdmission() {
    return ReadAdmission.create(heartbeats.getTracker(), this::getState, System::nanoTime);
  }

  @Override
  public long getWriteLeaseRemainingNanos() {
    return heartbeats
        .getTracker()
        .getWriteLeaseRemainingNanos(getState().cluster(), System.nanoTime());
  }

  @Override
  public boolean hasWriteLease() {
    return heartbeats.getTracker().hasWriteLease(this::getState, System.nanoTime());
  }

  @Override
  public boolean hasCatalogLease() {
    return heartbeats.getTracker().hasCatalogLease(System.nanoTime());
  }

  @Override
  public boolean hasLostControllers() {
    return heartbeats.getTracker().hasLostControllers(System.nanoTime());
  }

  @Override
  public long getResumedAtNanos() {
    return suspensions.getResumedAtNanos();
  }

  @Override
  public RequestLeases getRequestLeases() {
    return requestLeases;
  }

  @Override
  public boolean isWriteLeaseLost() {
    return heartbeats.getTracker().isWriteLeaseLost(getState().cluster(), System.nanoTime());
  }

  @Override
  public @Nullable WriteObstacle findWriteObstacle() {
    ClusterState state = getState();
    WriteObstacle obstacle =
        WriteObstacle.findObstacle(state, heartbeats.getTracker(), System.nanoTime());
    return obstacle != null ? obstacle : WriteObstacle.findNodeObstacle(state, config.nodeName());
  }

  public String getNodeName() {
    return config.nodeName();
  }

  public ControllerAdministration getControllerAdministration() {
    return administration;
  }

  /** Returns the transport address of the controller that this node takes for the Raft leader. */
  public String getControllerLeaderAddress() {
    return client.listAddresses().getFirst();
  }

  @Override
  public @Nullable String findControllerLeaderName() {
    String address = getControllerLeaderAddress();
    return getState().nodes().values().stream()
        .filter(node -> node.getTransportAddress().equals(address))
        .map(NodeInfo::getName)
        .findAny()
        .orElse(null);
  }

  @Override
  public void close() throws IOException {
    heartbeats.stop();
    timer.close();
    samplerThread.close();
    loadTimer.close();
    deletionCheckThread.close();
    replica.close();
    if (controller != null) {
      controller.close();
    }
  }

  private @Nullable LeaderSession findSession() {
    return controller == null ? null : controller.findSession();
  }

  private void recordRegistrationRefusal(ConvoyException refusal) {
    if (!refusal.getReason().equals(registrationRefusal)) {
      LOGGER.error("this node cannot join yet: {}", refusal.getReason());
    }
    registrationRefusal = refusal.getReason();
  }

  /** Takes effect once the controllers have a leader. */
  private void acceptRollback() {
    var _ =
        sendUntilAdmitted(Command.newBuilder().setAcceptMetadataRollback(true).build(), _ -> {});
  }

  /** For a command that no client repeats: also retries while the leader's queue is full. */
  private CompletableFuture<CommandResult> sendUntilAdmitted(
      Command command, Consumer<ConvoyException> onBlocked) {
    return sendWithRetries(
        CommandRequest.newBuilder().setCommand(command),
        REGISTRATION_TIMEOUT,
        Set.of(ErrorCode.WRITES_BLOCKED, ErrorCode.OVERLOADED),
        onBlocked);
  }

  private void registerHandlers() {
    transport.registerRequestHandler(
        Action.CONTROLLER_HEARTBEAT,
        (sender, payload) ->
            CompletableFuture.completedFuture(
                answerHeartbeat(sender, MetadataCodec.parse(ControllerHeartbeat.parser(), payload))
                    .toByteArray()));
    transport.registerRequestHandler(
        Action.CONTROLLER_COMMAND,
        (_, payload) ->
            callLeader(
                session -> {
                  CommandRequest request = MetadataCodec.parse(CommandRequest.parser(), payload);
                  return mustRedirect(
                          request.getSenderCluster(), request.getCommand().hasRegisterNode())
                      ? createRedirect()
                      : session.execute(request).thenApply(CommandResult::toByteArray);
                }));
    transport.registerRequestHandler(
        Action.METADATA_FETCH,
        (_, payload) ->
            callLeader(
                session -> {
                  MetadataFetchRequest request =
                      MetadataCodec.parse(MetadataFetchRequest.parser(), payload);
                  return mustRedirect(request.getSenderCluster(), true)
                      ? createRedirect()
                      : requireNonNull(controller).getPublisher().fetchState(session, request);
                }));
    transport.registerRequestHandler(
        Action.CATALOG_FETCH,
        (sender, payload) ->
            callLeader(
                session -> {
                  CatalogRequest request = MetadataCodec.parse(CatalogRequest.parser(), payload);
                  requireNonNull(controller).recordCatalogRequest(sender, request);
                  return controller.getPublisher().fetchCatalog(session, sender, request);
                }));
    transport.registerRequestHandler(
        Action.FAILOVER,
        (sender, payload) ->
            callLeader(
                session ->
                    session
                        .handleFailoverRequest(parseFailoverRequest(sender, payload))
                        .thenApply(FailoverMessage::toByteArray)));
  }

  /**
   * Returns whether {@code sender} belongs to another cluster and must try its other controllers.
   *
   * @param hasIdentityCheck whether the request's handler refuses another cluster itself. That
   *     stops the sender, which is right only if this cluster has replaced its controllers.
   */
  private boolean mustRedirect(SenderCluster sender, boolean hasIdentityCheck) {
    return requireNonNull(controller).isOtherCluster(sender)
        && !(hasIdentityCheck && controller.hasMajorityOf(sender));
  }

  private static CompletableFuture<byte[]> createRedirect() {
    return CompletableFuture.failedFuture(new NotLeaderResponse(List.of()).toError());
  }

  private ControllerStatus answerHeartbeat(Peer sender, ControllerHeartbeat heartbeat) {
    if (controller == null) {
      return ControllerStatus.getDefaultInstance();
    }
    ControllerStatus status = controller.handleHeartbeat(sender, heartbeat);
    return heartbeats.getTracker().hasWitnessedBoot()
        ? status.toBuilder().setBootWitnessed(true).build()
        : status;
  }

  /**
   * The connection's handshake, not the message, says which cluster is speaking. One with a limited
   * follow scope can only ask for the status: its epoch, votes and leases are discarded.
   */
  private static FailoverMessage parseFailoverRequest(Peer sender, byte[] payload) {
    FailoverMessage request =
        sender.followScope().isLimited()
            ? FailoverMessage.getDefaultInstance()
            : MetadataCodec.parse(FailoverMessage.parser(), payload);
    return request.toBuilder().setCluster(sender.cluster()).build();
  }

  /** Any node can be a seed: one that does not lead answers with the controllers' addresses. */
  private CompletableFuture<byte[]> callLeader(
      Function<LeaderSession, CompletableFuture<byte[]>> handler) {
    LeaderSession session = findSession();
    return session == null
        ? CompletableFuture.failedFuture(new NotLeaderResponse(client.listAddresses()).toError())
        : handler.apply(session);
  }

  private CompletableFuture<CommandResult> sendWithRetries(
      CommandRequest.Builder request, Duration timeout) {
    return sendWithRetries(request, timeout, Set.of(ErrorCode.WRITES_BLOCKED), _ -> {});
  }

  /** Calls {@code onBlocked} with each refusal after which the request is repeated. */
  private CompletableFuture<CommandResult> sendWithRetries(
      CommandRequest.Builder request,
      Duration timeout,
      Set<ErrorCode> retriedCodes,
      Consumer<ConvoyException> onBlocked) {
    request.setSenderCluster(replica.describeCluster());
    var response = new CompletableFuture<CommandResult>();
    sendAttempt(
        new CommandLeases(
            requestLeases, request.setCommandId(UUID.randomUUID().toString()).build()),
        System.nanoTime() + timeout.toNanos(),
        response,
        retriedCodes,
        onBlocked);
    return response;
  }

  private void sendAttempt(
      CommandLeases request,
      long deadlineNanos,
      CompletableFuture<CommandResult> response,
      Set<ErrorCode> retriedCodes,
      Consumer<ConvoyException> onBlocked) {
    Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
    if (!remaining.isPositive()) {
      failCommand(request, response, createTimeoutError());
      return;
    }
    Runnable retry = () -> sendAttempt(request, deadlineNanos, response, retriedCodes, onBlocked);
    Async.addCallbacks(
        client
            .request(
                Action.CONTROLLER_COMMAND,
                address -> request.startAttempt(address, remaining),
                remaining)
            .thenApply(bytes -> MetadataCodec.parse(CommandResult.parser(), bytes)),
        result -> {
          if (request.acceptResult(result)) {
            response.complete(result);
          } else {
            timer.schedule(LEASE_RETRY_DELAY, retry);
          }
        },
        failure -> {
          request.recordFailure(failure);
          if (LeaderClient.isRetryable(failure)) {
            timer.schedule(LeaderClient.RETRY_DELAY, retry);
          } else if (failure instanceof ConvoyException error
              && retriedCodes.stream().anyMatch(error::hasCode)
              && remaining.compareTo(COMMAND_TIMEOUT.minus(BLOCKED_TIMEOUT)) > 0) {
            onBlocked.accept(error);
            timer.schedule(BLOCKED_RETRY_DELAY, retry);
          } else {
            failCommand(request, response, failure);
          }
        });
  }

  private void failCommand(
      CommandLeases request, CompletableFuture<CommandResult> response, Throwable failure) {
    Duration remaining = request.getRemainingTime();
    if (remaining.isPositive()) {
      timer.schedule(remaining, () -> failCommand(request, response, failure));
    } else {
      response.completeExceptionally(failure);
    }
  }

  private CompletableFuture<CommandResult> waitForState(CommandResult result, Duration timeout) {
    return replica
        .getWaiters()
        .waitUntil(result.getVersion(), timeout)
        .thenApply(
            reached -> {
              if (!reached) {
                throw createTimeoutError();
              }
              return result;
            });
  }

  private ConvoyException createTimeoutError() {
    return new ConvoyException(
        ErrorCode.CONTROLLER_NOT_DISCOVERED,
        "no controller leader of cluster [%s] answered in time; the change may or may not have been applied"
            .formatted(config.clusterName()));
  }
}
