package dev.convoy.server;

import dev.convoy.index.engine.block.BlockCache;
import dev.convoy.index.mapping.MappingCache;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ForwardedCredential;
import dev.convoy.model.proto.LinkTraffic;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.server.admin.CertificateMonitor;
import dev.convoy.server.admin.DiskMonitor;
import dev.convoy.server.admin.NodeStatisticsService;
import dev.convoy.server.api.admin.AdminModule;
import dev.convoy.server.api.admin.ControllerEndpoints;
import dev.convoy.server.api.catalog.AliasEndpoints;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.api.catalog.FailoverEndpoints;
import dev.convoy.server.api.catalog.MaintenanceEndpoints;
import dev.convoy.server.api.catalog.RepairEndpoint;
import dev.convoy.server.api.catalog.ResourceEndpoints;
import dev.convoy.server.api.catalog.RootEndpoint;
import dev.convoy.server.api.read.SearchModule;
import dev.convoy.server.api.write.WriteModule;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.console.ConsoleModule;
import dev.convoy.server.copy.FailStop;
import dev.convoy.server.http.Authorizer;
import dev.convoy.server.http.ConnectionTimeouts;
import dev.convoy.server.http.HostPolicy;
import dev.convoy.server.http.HttpServer;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RequestGate;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.lifecycle.LifecycleModule;
import dev.convoy.server.metadata.MetadataNode;
import dev.convoy.server.metadata.client.CatalogGate;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.reconcile.Reconciler;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.security.SecurityModule;
import dev.convoy.server.shard.DataNode;
import dev.convoy.server.shard.DiskIdentity;
import dev.convoy.server.snapshot.RepositoryClients;
import dev.convoy.server.snapshot.SnapshotModule;
import dev.convoy.server.store.CommitStore;
import dev.convoy.server.store.OnlyControllerCheck;
import dev.convoy.server.store.RecoveryProgress;
import dev.convoy.server.store.StoreModule;
import dev.convoy.server.write.WriteOptions;
import dev.convoy.transport.NettyTransport;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.TransportSettings;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node. Components start in dependency order and close in the reverse order. */
public final class Node implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  private final Deque<Closeable> components = new ArrayDeque<>();
  private final Router router = new Router();
  private final NodeConfig config;
  private final MonitorRegistry monitor;
  private final HeapBudgets budgets = HeapBudgets.ofMaxHeap();
  private final NodeExecutors executors;

  private Node(NodeConfig config) {
    this.config = config;
    monitor = new MonitorRegistry(config.clusterName(), config.nodeName());
    budgets.registerMetrics(monitor);
    executors = addComponent(new NodeExecutors(monitor));
    executors.startPriorities(config.nodeName(), budgets);
    MappingCache.configureCache(budgets.heapBytes);
    BlockCache.configureCache(
        budgets.blockCacheBytes, executors.createCachedPool("block-prefetch"));
  }

  /** Returns once the node listens for HTTP. It answers 503 until it has joined its cluster. */
  public static Node start(NodeConfig config) throws IOException {
    var node = new Node(config);
    try {
      node.startComponents();
    } catch (IOException | RuntimeException failure) {
      node.close();
      throw failure;
    }
    return node;
  }

  public List<Route> listRoutes() {
    return router.listRoutes();
  }

  /** Answers the requests in progress, hands primaries over and records a clean shutdown. */
  @Override
  public synchronized void close() {
    while (!components.isEmpty()) {
      try {
        components.pop().close();
      } catch (IOException | RuntimeException failure) {
        LOGGER.error("a component failed to close", failure);
      }
    }
  }

  private void startComponents() throws IOException {
    SecurityModule security = SecurityModule.load(config);
    CertificateMonitor.register(monitor, config.security(), InstantSource.system());
    SecurityModule.createDataDirectory(config.dataDir());
    DiskIdentity disk = DiskIdentity.read(config);
    NettyTransport transport =
        addComponent(NettyTransport.start(createTransportSettings(security)));
    OnlyControllerCheck controllerCheck =
        addComponent(new OnlyControllerCheck(config, disk.getClusterUuid()));
    MetadataNode metadata =
        addComponent(
            MetadataNode.start(
                config,
                disk.getClusterUuid(),
                controllerCheck.getStoredAddresses(),
                transport,
                executors));
    metadata.addRollbackListener(error -> FailStop.haltNode("the metadata fetch", error));
    controllerCheck.start(
        metadata, monitor, error -> FailStop.haltNode("the check of the controllers", error));
    var joined = new CompletableFuture<Boolean>();
    metadata.addListener(
        (state, _) -> {
          transport.setMinPeerFeatureLevel(FeatureLevel.getActiveNumber(state.cluster()));
          joined.complete(true);
        });
    StoreModule store =
        addComponent(StoreModule.start(config, transport, metadata, budgets, executors));
    DataNode shards =
        addComponent(
            DataNode.start(
                config, transport, metadata, store.getCommitStore(), budgets, executors, monitor));
    store.attachShards(shards);
    store.registerMonitors(monitor);
    metadata.attachShards(shards);

    RepositoryClients repositories = addComponent(new RepositoryClients(config));
    var sources =
        new NodeStatisticsService.Sources(
            () -> listTraffic(transport, store, repositories),
            () -> listRecoveries(store),
            addComponent(
                new DiskMonitor(config, metadata, shards.getDiskSpace(), executors, monitor)),
            monitor::listProblems);
    AdminModule admin =
        new AdminModule(config, monitor, transport, metadata, shards, sources, executors);
    WriteModule writes =
        addComponent(
            new WriteModule(
                config.nodeName(),
                transport,
                metadata,
                shards,
                admin.createWriteRefresher()::refreshCopies,
                budgets,
                executors));
    writes.registerMetrics(monitor);
    Reconciler reconciler =
        addComponent(
            Reconciler.start(
                config.nodeName(),
                metadata,
                shards,
                transport,
                writes.getCoordinator(),
                budgets,
                executors,
                monitor));

    RootEndpoint.registerRoutes(router, config, metadata);
    new CatalogEndpoints(metadata).registerRoutes(router);
    new AliasEndpoints(metadata).registerRoutes(router);
    new ResourceEndpoints(metadata).registerRoutes(router);
    new FailoverEndpoints(metadata, monitor, joined).registerRoutes(router);
    new MaintenanceEndpoints(metadata).registerRoutes(router);
    new RepairEndpoint(metadata).registerRoutes(router);
    admin.registerRoutes(router);
    addComponent(
        new SnapshotModule(
            config,
            repositories,
            metadata,
            shards,
            store.getCommitStore(),
            admin.createPrimaryClient(),
            executors,
            monitor));
    admin.registerSnapshotRoutes(router, repositories);
    var lifecycle =
        addComponent(new LifecycleModule(config, transport, metadata, monitor, executors));
    new ControllerEndpoints(metadata, metadata.getControllerAdministration())
        .registerRoutes(router);
    monitor.addHealthCheck("controllers", metadata.getControllerAdministration()::findLocalProblem);
    new ConsoleModule(transport, metadata, shards).registerRoutes(router);
    Authorizer keys = security.startAuthorizer(router, metadata, lifecycle::getClusterMillis);
    writes.registerRoutes(router);
    SearchModule search =
        addComponent(
            new SearchModule(
                config.nodeName(), config.zone(), transport, metadata, shards, budgets, executors));
    admin.attachSweeper(reconciler::sweepShard);
    admin.attachSearchContexts(search::listPinnedSnapshots);
    search.getMetrics().registerCounters(monitor::addCounter);
    monitor.addGauge("convoy.read.shed.ratio", search::getShedRatio);
    search.registerRoutes(router);
    search.registerDeleteByQuery(router, writes.getForwarder());

    if (budgets.isProductionSize()) {
      writes.warmUp();
    }
    // In the usual case the port opens only when the node can serve.
    if (!joined
        .copy()
        .completeOnTimeout(false, JOIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join()) {
      LOGGER.warn("still waiting for a majority of the controllers {}", config.controllers());
    }
    search.warmUp(router);
    Authorizer authorizer = requireJoined(joined, metadata, keys);
    var gate = new CatalogGate(metadata, security::isCatalogKey, WriteOptions.DEFAULT_TIMEOUT);
    HttpServer server =
        startHttpServer(
            refuseWritesDuringBacklog(shards, authorizer),
            gate,
            metadata.getRequestLeases(),
            security,
            admin.createRequestObserver());
    transport.shareEventLoops(server.getEventLoops());
  }

  private TransportSettings createTransportSettings(SecurityModule security) {
    NodeConfig.Endpoint endpoint = config.transport();
    return new TransportSettings(
        config.clusterName(),
        config.nodeName(),
        config.zone(),
        endpoint.host(),
        endpoint.port(),
        endpoint.advertisedAddress(),
        config.socksProxy(),
        security.getTransportTls());
  }

  private HttpServer startHttpServer(
      Authorizer authorizer,
      RequestGate gate,
      RequestLeases leases,
      SecurityModule security,
      HttpServer.ResponseObserver observer)
      throws IOException {
    var address = new InetSocketAddress(config.http().host(), config.http().port());
    var options =
        new HttpServer.Options(
            router,
            authorizer,
            gate,
            security.getHttpTls(),
            HostPolicy.create(
                address, config.http().advertisedAddress(), config.security().authentication()),
            ConnectionTimeouts.DEFAULT,
            config.limits().maxBodySize(),
            budgets,
            executors,
            observer);

    HttpServer server = addComponent(new HttpServer(address, options));
    components.push(() -> server.drain(DRAIN_TIMEOUT, leases));
    LOGGER.info(
        "node {} of cluster {} listens for HTTP on {}",
        config.nodeName(),
        config.clusterName(),
        config.http().advertisedAddress());
    return server;
  }

  /** Before it joins, a node has an empty catalog and would report existing indices as missing. */
  private Authorizer requireJoined(
      CompletableFuture<?> joined, MetadataNode metadata, Authorizer authorizer) {
    return new Authorizer() {
      @Override
      public Predicate<String> authorize(@Nullable String authorizationHeader, Route route) {
        if (!joined.isDone() && !ControllerEndpoints.isAvailableBeforeJoin(route)) {
          throw new ConvoyException(
              ErrorCode.CONTROLLER_NOT_DISCOVERED,
              Objects.requireNonNullElse(
                  metadata.findRegistrationRefusal(),
                  "node ["
                      + config.nodeName()
                      + "] has not reached a majority of the controllers"));
        }
        return authorizer.authorize(authorizationHeader, route);
      }

      @Override
      public @Nullable ForwardedCredential findForwardedCredential(String authorizationHeader) {
        return authorizer.findForwardedCredential(authorizationHeader);
      }
    };
  }

  /** Refuses on the headers, so that the excess of an overload is neither buffered nor parsed. */
  private Authorizer refuseWritesDuringBacklog(DataNode shards, Authorizer authorizer) {
    return new Authorizer() {
      @Override
      public Predicate<String> authorize(@Nullable String authorizationHeader, Route route) {
        return authorizer.authorize(authorizationHeader, route);
      }

      @Override
      public @Nullable ForwardedCredential findForwardedCredential(String authorizationHeader) {
        return authorizer.findForwardedCredential(authorizationHeader);
      }

      @Override
      public void checkCapacity(Route route) {
        if (route.privilege() == Privilege.WRITE && shards.hasWriteBacklog()) {
          throw ConvoyException.overloaded(
              "node [" + config.nodeName() + "] receives writes faster than it stores them");
        }
      }
    };
  }

  private static List<RecoveryProgress> listRecoveries(StoreModule store) {
    CommitStore commitStore = store.getCommitStore();
    return commitStore == null ? List.of() : commitStore.listRecoveries();
  }

  private static List<LinkTraffic> listTraffic(
      NettyTransport transport, StoreModule store, RepositoryClients repositories) {
    List<LinkTraffic> links = new ArrayList<>();
    for (TrafficCounters.Total total : transport.getTraffic().listTotals()) {
      String purpose = total.purpose().name().toLowerCase(Locale.ROOT);
      links.add(
          createLink(total.cluster(), total.zone(), purpose, total.sentBytes()).toBuilder()
              .setMessageCount(total.sentMessages())
              .build());
    }
    for (StoreModule.StoreTraffic total : store.listTraffic()) {
      links.add(createLink(total.cluster(), "", "upload", total.sentBytes()));
      links.add(createLink(total.cluster(), "", "download", total.receivedBytes()));
    }
    for (StoreModule.StoreTraffic total : repositories.listTraffic()) {
      links.add(createLink(total.cluster(), "", "repository_upload", total.sentBytes()));
      links.add(createLink(total.cluster(), "", "repository_download", total.receivedBytes()));
    }
    return links;
  }

  private static LinkTraffic createLink(String cluster, String zone, String purpose, long bytes) {
    return LinkTraffic.newBuilder()
        .setCluster(cluster)
        .setZone(zone)
        .setPurpose(purpose)
        .setBytes(bytes)
        .build();
  }

  private <T extends Closeable> T addComponent(T component) {
    components.push(component);
    return component;
  }
}
