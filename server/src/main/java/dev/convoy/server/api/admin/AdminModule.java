package dev.convoy.server.api.admin;

import dev.convoy.index.PinnedSnapshot;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.server.admin.CopyClient;
import dev.convoy.server.admin.CopyReport;
import dev.convoy.server.admin.CopyService;
import dev.convoy.server.admin.FollowerLags;
import dev.convoy.server.admin.HealthMonitor;
import dev.convoy.server.admin.LocalSnapshotMonitor;
import dev.convoy.server.admin.NodeClient;
import dev.convoy.server.admin.NodeMetrics;
import dev.convoy.server.admin.NodeStatisticsService;
import dev.convoy.server.admin.SearchTasks;
import dev.convoy.server.admin.TrafficReport;
import dev.convoy.server.admin.WriteRefresher;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.http.HttpServer;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.snapshot.PrimaryClient;
import dev.convoy.server.snapshot.RepositoryClients;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The administration endpoints and the transport handlers behind them. */
public final class AdminModule {
  private final NodeExecutors executors;
  private final NodeConfig config;
  private final MetadataService metadata;
  private final CopyClient copies;
  private final CopyService copyService;
  private final NodeStatisticsService nodeStatistics;
  private final NodeMetrics metrics;
  private final FollowerLags lags;
  private final SearchTasks tasks;

  public AdminModule(
      NodeConfig config,
      MonitorRegistry monitor,
      Transport transport,
      MetadataService metadata,
      ShardService shards,
      NodeStatisticsService.Sources sources,
      NodeExecutors executors) {
    this.executors = executors;
    this.config = config;
    this.metadata = metadata;
    var nodes = new NodeClient(transport, metadata);
    copies = new CopyClient(metadata, nodes, executors.listingWorkers);
    nodeStatistics = new NodeStatisticsService(metadata, nodes, sources);
    metrics = new NodeMetrics(config, monitor, metadata, shards, sources);
    copyService = new CopyService(metadata, shards, executors.adminWorkers);
    lags = new FollowerLags(transport, metadata, copies);
    tasks = new SearchTasks(metadata, nodes);
    transport.registerRequestHandler(
        Action.FOLLOWER_LAG,
        (_, payload) ->
            CompletableFuture.completedFuture(payload)
                .thenComposeAsync(lags::answerLeader, executors.adminWorkers));
    transport.registerRequestHandler(
        Action.NODE_TASKS,
        (_, payload) ->
            CompletableFuture.supplyAsync(
                () -> tasks.answerRequest(payload), executors.adminWorkers));
    transport.registerRequestHandler(Action.SHARD_ADMIN, copyService);
    transport.registerRequestHandler(
        Action.NODE_STATISTICS,
        (_, _) ->
            CompletableFuture.completedFuture(nodeStatistics.readLocalStatistics().toByteArray()));
  }

  /** Makes erasure reports await the deletes that {@code sweeper} repeats in a shard. */
  public void attachSweeper(Function<ShardId, CompletableFuture<CopyStatus>> sweeper) {
    copyService.attachSweeper(sweeper);
  }

  /** Makes erasure reports count the snapshots that scrolls and points in time hold. */
  public void attachSearchContexts(Supplier<Map<ShardId, List<PinnedSnapshot>>> pinnedSnapshots) {
    copyService.attachSearchContexts(pinnedSnapshots);
  }

  public WriteRefresher createWriteRefresher() {
    return new WriteRefresher(
        metadata,
        copies::waitUntilApplied,
        executors.getDelayedExecutor(WriteRefresher.RETRY_DELAY),
        CopyService.APPLY_TIMEOUT);
  }

  public HttpServer.ResponseObserver createRequestObserver() {
    return new HttpServer.ResponseObserver() {
      @Override
      public void onResponse(Route route, int status, long elapsedNanos) {
        metrics.onResponse(route, status, elapsedNanos);
      }

      @Override
      public void onDispatch(RestRequest request, CompletableFuture<?> result) {
        tasks.trackRequest(request, result);
      }
    };
  }

  public PrimaryClient createPrimaryClient() {
    return (operation, shardIds) ->
        copies
            .run(
                operation, shardIds.stream().collect(Collectors.toMap(shardId -> shardId, _ -> 0L)))
            .thenApply(
                reports ->
                    reports.stream()
                        .filter(copy -> copy.role() == CopyReport.Role.PRIMARY)
                        .collect(Collectors.toMap(CopyReport::shardId, CopyReport::status)));
  }

  public void registerSnapshotRoutes(Router router, RepositoryClients clients) {
    var requests = new RepositoryRequests(metadata, clients, executors);
    new RepositoryEndpoints(metadata, requests).registerRoutes(router);
    var localSnapshots = new LocalSnapshotMonitor(metadata, copies);
    localSnapshots.startRestoreChecks(
        config.nodeName(), executors.createScheduler("local-restores"));
    new SnapshotEndpoints(metadata, requests, localSnapshots).registerRoutes(router);
    new RestoreEndpoints(
            metadata, new HealthMonitor(metadata, copies, nodeStatistics, executors), requests)
        .registerRoutes(router);
  }

  public void registerRoutes(Router router) {
    var health = new HealthMonitor(metadata, copies, nodeStatistics, executors);
    new HealthEndpoint(health).registerRoutes(router);
    new IndexEndpoints(metadata, health).registerRoutes(router);
    new StreamEndpoints(metadata, copies, health).registerRoutes(router);
    new ExplainEndpoint(metadata).registerRoutes(router);
    new CopyEndpoints(metadata, copies).registerRoutes(router);
    new FollowEndpoints(metadata, lags).registerRoutes(router);
    new TaskEndpoints(metadata, tasks).registerRoutes(router);
    new AllocationEndpoint(metadata, copies).registerRoutes(router);
    new NodeStatisticsEndpoint(config, nodeStatistics).registerRoutes(router);
    new CatEndpoints(metadata, copies, health, nodeStatistics).registerRoutes(router);
    router.add(
        "GET",
        "/_traffic",
        Privilege.READ,
        Set.of(),
        _ ->
            nodeStatistics
                .collectReports()
                .thenApply(reports -> RestResponse.ofJson(TrafficReport.format(config, reports))));
    router.add(
        "GET",
        "/metrics",
        Privilege.READ,
        Set.of(),
        _ -> CompletableFuture.supplyAsync(metrics::scrape, executors.adminWorkers));
  }
}
