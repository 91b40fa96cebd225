package dev.convoy.server.api.read;

import dev.convoy.index.PinnedSnapshot;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.server.api.write.LeaderForwarder;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.read.coordinator.CopySelector;
import dev.convoy.server.read.coordinator.ReadCoordinator;
import dev.convoy.server.read.coordinator.ReadDispatcher;
import dev.convoy.server.read.coordinator.ReadProgress;
import dev.convoy.server.read.coordinator.ReadRoutes;
import dev.convoy.server.read.coordinator.RemoteCancellation;
import dev.convoy.server.read.coordinator.RemoteReader;
import dev.convoy.server.read.coordinator.SearchPlanner;
import dev.convoy.server.read.coordinator.SearchService;
import dev.convoy.server.read.coordinator.ShardSetCodec;
import dev.convoy.server.read.coordinator.ShedRatios;
import dev.convoy.server.read.local.CopyAdmission;
import dev.convoy.server.read.local.GetRead;
import dev.convoy.server.read.local.LocalReader;
import dev.convoy.server.read.local.PinnedSnapshots;
import dev.convoy.server.read.local.ReadExecutor;
import dev.convoy.server.read.local.ReadMetrics;
import dev.convoy.server.read.local.SearchRead;
import dev.convoy.server.read.local.ShardPrefetcher;
import dev.convoy.server.read.local.SlowStart;
import dev.convoy.server.read.local.StreamChanges;
import dev.convoy.server.read.paging.PointInTimeService;
import dev.convoy.server.read.paging.ScrollService;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Wires the read path of one node. */
public final class SearchModule implements Closeable {
  private final ReadExecutor executor;
  private final PinnedSnapshots pins;
  private final SlowStart slowStart;
  private final ShardPrefetcher prefetcher;
  private final ReadCoordinator coordinator;
  private final SearchService searches;
  private final PointInTimeService pointsInTime;
  private final ScrollService scrolls;
  private final SearchWarmUp warmUp;

  /** Starts serving the reads of other nodes. */
  public SearchModule(
      String nodeName,
      String zone,
      Transport transport,
      MetadataService metadata,
      ShardService shards,
      HeapBudgets budgets,
      NodeExecutors executors) {
    executor = new ReadExecutor(budgets, executors, shards::isTakeoverPending);
    slowStart = new SlowStart(executors);
    prefetcher = new ShardPrefetcher(shards, executors);
    pins = new PinnedSnapshots(budgets.searchContexts);
    var changes = new StreamChanges();
    metadata.addEarlyListener(changes);
    var localReader =
        new LocalReader(
            nodeName,
            metadata,
            shards,
            changes,
            pins,
            executor,
            prefetcher,
            slowStart,
            new CopyAdmission(nodeName),
            executor.getMetrics());
    var planner = new SearchPlanner(changes, executor.getMetrics());
    var shedRatios = new ShedRatios(nodeName, executor::getShedRatio, System::nanoTime);
    var remoteReader =
        new RemoteReader(
            transport,
            localReader,
            executor,
            new RemoteCancellation(transport, executor),
            new ReadProgress(transport),
            new ShardSetCodec(uuid -> planner.findShardList(metadata.getState(), uuid)),
            shedRatios);
    var dispatcher =
        new ReadDispatcher(
            new CopySelector(nodeName, zone, executor::isBacklogged, shedRatios),
            localReader,
            remoteReader,
            executor);
    coordinator = new ReadCoordinator(metadata, dispatcher, executor);
    searches = new SearchService(coordinator, planner);
    pointsInTime = new PointInTimeService(coordinator, remoteReader);
    scrolls = new ScrollService(searches, pointsInTime);
    remoteReader.registerRead(
        Action.SEARCH,
        input -> {
          SearchRequest request = SearchRequest.readFrom(input);
          // A coordinator of 0.3.0 passes the query on unparsed, and would misread the hits.
          if (!Capability.NAMED_QUERIES.isActive(metadata.getState().cluster())
              && request.hasNamedQuery()) {
            throw ConvoyException.illegalArgument(
                "[_name] is not available until every node has been upgraded");
          }
          return new SearchRead(request);
        });
    remoteReader.registerRead(Action.GET, GetRead::readFrom);
    pointsInTime.registerActions();
    scrolls.registerActions();
    warmUp = new SearchWarmUp(localReader, remoteReader);
    warmUp.registerActions();
  }

  /** Returns, by shard, the snapshots of this node's scrolls and points in time. */
  public Map<ShardId, List<PinnedSnapshot>> listPinnedSnapshots() {
    return pins.listSnapshots();
  }

  public ReadMetrics getMetrics() {
    return executor.getMetrics();
  }

  /** Returns the fraction of this node's reads that it asks to be sent to other copies. */
  public double getShedRatio() {
    return executor.getShedRatio();
  }

  /** Adds every endpoint that only reads. */
  public void registerRoutes(Router router) {
    var routes = new ReadRoutes(router, executor);
    var searchEndpoints = new SearchEndpoints(searches, scrolls, warmUp);
    searchEndpoints.registerRoutes(routes);
    scrolls.registerRoutes(routes);
    pointsInTime.registerRoutes(routes);
    new MultiSearchEndpoint(searchEndpoints, executor, coordinator.metadata())
        .registerRoutes(routes);
    new GetEndpoints(coordinator).registerRoutes(routes);
    new FieldCapabilitiesEndpoint(coordinator.metadata()).registerRoutes(routes);
  }

  /** Repeats other nodes' searches through {@code router}, and returns whether there were any. */
  public boolean warmUp(Router router) {
    return warmUp.runSearches(router);
  }

  public void registerDeleteByQuery(Router router, LeaderForwarder writes) {
    registerDeleteByQuery(router, writes::write, writes::refreshCopies);
  }

  void registerDeleteByQuery(
      Router router,
      DeleteByQueryEndpoint.Writer writer,
      Function<CheckpointToken, CompletableFuture<CheckpointToken>> refresher) {
    new DeleteByQueryEndpoint(searches, pointsInTime, writer, refresher)
        .registerRoutes(new ReadRoutes(router, executor));
  }

  @Override
  public void close() {
    slowStart.close();
    prefetcher.close();
    executor.close();
    pins.close();
  }
}
