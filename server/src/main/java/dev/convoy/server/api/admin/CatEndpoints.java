package dev.convoy.server.api.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeStatistics;
import dev.convoy.model.proto.RecoveryStatus;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.server.admin.CopyClient;
import dev.convoy.server.admin.CopyReport;
import dev.convoy.server.admin.Health;
import dev.convoy.server.admin.HealthMonitor;
import dev.convoy.server.admin.HealthMonitor.Assessment;
import dev.convoy.server.admin.NodeStatisticsService;
import dev.convoy.server.admin.NodeStatisticsService.NodeReport;
import dev.convoy.server.api.admin.CatTable.ByteSize;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.TargetResolver;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** The {@code _cat} tables. Each has the default columns of OpenSearch, and then its own. */
final class CatEndpoints {
  /** Fills a column that does not apply, so that scripts can count columns. */
  private static final String NO_VALUE = "-";

  private static final DateTimeFormatter DATE_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private final MetadataService metadata;
  private final CopyClient copies;
  private final HealthMonitor health;
  private final NodeStatisticsService nodes;

  CatEndpoints(
      MetadataService metadata,
      CopyClient copies,
      HealthMonitor health,
      NodeStatisticsService nodes) {
    this.metadata = metadata;
    this.copies = copies;
    this.health = health;
    this.nodes = nodes;
  }

  void registerRoutes(Router router) {
    router.add(
        "GET",
        "/_cat/allocation|/_cat/allocation/{node}",
        Privilege.READ,
        CatTable.PARAMETERS,
        this::getAllocation);
    addTable(
        router,
        "/_cat/indices|/_cat/indices/{target}",
        (state, indices) ->
            copies
                .run(Operation.READ_STATISTICS, indices, 0)
                .thenApply(reports -> listIndices(state, indices, reports)));
    addTable(
        router,
        "/_cat/shards|/_cat/shards/{target}",
        (state, indices) ->
            copies
                .run(Operation.READ_STATISTICS, indices, 0)
                .thenApply(reports -> listShards(state, reports)));
    addTable(
        router,
        "/_cat/recovery|/_cat/recovery/{target}",
        (_, indices) ->
            nodes.collectReports().thenApply(reports -> listRecoveries(indices, reports)));
    addTable(router, "/_cat/nodes", (_, _) -> nodes.collectReports().thenApply(this::listNodes));
    addTable(
        router,
        "/_cat/health",
        (state, indices) ->
            health
                .addNodeProblems(health.assessIndices(state, indices))
                .thenApply(this::listHealth));
  }

  private void addTable(
      Router router,
      String patterns,
      BiFunction<ClusterState, List<IndexInfo>, CompletableFuture<CatTable>> tableSource) {
    router.add(
        "GET",
        patterns,
        Privilege.READ,
        CatTable.PARAMETERS,
        request -> {
          ClusterState state = metadata.getState();
          return tableSource
              .apply(state, TargetResolver.resolveIndices(state, request))
              .thenApply(table -> table.formatResponse(request));
        });
  }

  private static CatTable listIndices(
      ClusterState state, List<IndexInfo> indices, List<CopyReport> reports) {
    var table =
        new CatTable(
            List.of(
                "health",
                "status",
                "index",
                "uuid",
                "pri",
                "rep",
                "docs.count",
                "docs.deleted",
                "store.size",
                "pri.store.size"),
            List.of("creation.date", "creation.date.string"));
    Map<String, Health> healthByIndex = Health.assessIndices(state, indices, reports);
    Map<String, List<CopyReport>> reportsByIndex = CopyReport.groupByIndex(reports);
    for (IndexInfo index : indices) {
      List<CopyReport> indexReports = reportsByIndex.getOrDefault(index.getName(), List.of());
      // A sum over only some of the primaries would look like lost documents.
      boolean complete =
          indexReports.stream()
                  .filter(copy -> copy.role() == CopyReport.Role.PRIMARY && !copy.hasFailed())
                  .count()
              == index.getShardCount();
      table.addRow(
          healthByIndex.getOrDefault(index.getName(), Health.EMPTY).status(),
          "open",
          index.getName(),
          ShardId.formatUuid(index.getUuid()),
          index.getShardCount(),
          IndexSettings.getReplicaCount(state, index),
          complete
              ? CopyReport.sumStatistic(indexReports, true, CopyStatus::getDocumentCount)
              : null,
          complete
              ? CopyReport.sumStatistic(indexReports, true, CopyStatus::getDeletedCount)
              : null,
          new ByteSize(CopyReport.sumStatistic(indexReports, false, CopyStatus::getSizeBytes)),
          new ByteSize(CopyReport.sumStatistic(indexReports, true, CopyStatus::getSizeBytes)),
          index.getCreatedMillis(),
          DATE_FORMAT.format(Instant.ofEpochMilli(index.getCreatedMillis())));
    }
    return table;
  }

  private CompletableFuture<RestResponse> getAllocation(RestRequest request) {
    ClusterState state = metadata.getState();
    List<IndexInfo> indices = List.copyOf(state.indicesByName().values());
    List<String> patterns = request.getList("node");
    return nodes
        .collectReports(
            name ->
                patterns.isEmpty()
                    || patterns.stream().anyMatch(pattern -> Wildcards.matches(pattern, name)))
        .thenCombine(
            copies.run(Operation.READ_STATISTICS, indices, 0),
            (nodeReports, copyReports) -> {
              int unassignedCount =
                  Health.assessIndices(state, indices, copyReports).values().stream()
                      .mapToInt(Health::unassigned)
                      .sum();
              return listAllocation(
                      nodeReports, copyReports, patterns.isEmpty() ? unassignedCount : 0)
                  .formatResponse(request);
            });
  }

  private static CatTable listAllocation(
      List<NodeReport> nodeReports, List<CopyReport> copyReports, int unassignedCount) {
    var table =
        new CatTable(
            "shards",
            "disk.indices",
            "disk.used",
            "disk.avail",
            "disk.total",
            "disk.percent",
            "host",
            "ip",
            "node",
            "zone");
    Map<String, LongSummaryStatistics> sizesByNode =
        copyReports.stream()
            .filter(copy -> !copy.hasFailed())
            .collect(
                Collectors.groupingBy(
                    CopyReport::node,
                    Collectors.summarizingLong(copy -> copy.status().getSizeBytes())));
    for (NodeReport report : nodeReports) {
      NodeInfo node = report.node();
      if (!node.getHoldsData()) {
        continue;
      }
      LongSummaryStatistics sizes =
          sizesByNode.getOrDefault(node.getName(), new LongSummaryStatistics());
      long totalBytes = report.statistics().getDiskTotalBytes();
      long usedBytes = totalBytes - report.statistics().getDiskFreeBytes();
      boolean answered = report.hasAnswered();
      table.addRow(
          sizes.getCount(),
          answered ? new ByteSize(sizes.getSum()) : null,
          answered ? new ByteSize(usedBytes) : null,
          answered ? new ByteSize(totalBytes - usedBytes) : null,
          answered ? new ByteSize(totalBytes) : null,
          answered ? 100 * usedBytes / Math.max(1, totalBytes) : null,
          getHost(node),
          getHost(node),
          node.getName(),
          node.getZone());
    }
    if (unassignedCount > 0) {
      table.addRow(unassignedCount, null, null, null, null, null, null, null, "UNASSIGNED", null);
    }
    return table;
  }

  private static CatTable listShards(ClusterState state, List<CopyReport> reports) {
    var table = new CatTable("index", "shard", "prirep", "state", "docs", "store", "ip", "node");
    for (CopyReport copy : reports) {
      CopyStatus status = copy.status();
      String inactiveState = copy.hasFailed() ? "UNASSIGNED" : "INITIALIZING";
      table.addRow(
          copy.index().getName(),
          copy.shardId().shard(),
          switch (copy.role()) {
            case PRIMARY -> "p";
            case BACKUP, LEARNER -> "r";
            case SEARCH, NONE -> "s";
          },
          copy.isServing() ? status.getState().name() : inactiveState,
          copy.isServing() ? status.getDocumentCount() : null,
          copy.isServing() ? new ByteSize(status.getSizeBytes()) : null,
          getHost(state.nodes().getOrDefault(copy.node(), NodeInfo.getDefaultInstance())),
          copy.node());
    }
    return table;
  }

  private static CatTable listRecoveries(List<IndexInfo> indices, List<NodeReport> reports) {
    var table =
        new CatTable(
            "index",
            "shard",
            "time",
            "type",
            "stage",
            "source_host",
            "source_node",
            "target_host",
            "target_node",
            "repository",
            "snapshot",
            "files",
            "files_recovered",
            "files_percent",
            "files_total",
            "bytes",
            "bytes_recovered",
            "bytes_percent",
            "bytes_total",
            "translog_ops",
            "translog_ops_recovered",
            "translog_ops_percent",
            "last_error");
    Map<Long, String> namesByUuid =
        indices.stream().collect(Collectors.toMap(IndexInfo::getUuid, IndexInfo::getName));
    for (NodeReport report : reports) {
      for (RecoveryStatus recovery : report.statistics().getRecoveriesList()) {
        String name = namesByUuid.get(recovery.getKey().getIndexUuid());
        if (name == null) {
          continue;
        }
        table.addRow(
            name,
            recovery.getKey().getShard(),
            recovery.getElapsedMillis() + "ms",
            "object_store",
            recovery.getStage(),
            NO_VALUE,
            NO_VALUE,
            getHost(report.node()),
            report.node().getName(),
            recovery.getSourceCluster(),
            NO_VALUE,
            recovery.getTotalFiles(),
            recovery.getRecoveredFiles(),
            formatPercent(recovery.getRecoveredFiles(), recovery.getTotalFiles()),
            recovery.getTotalFiles(),
            new ByteSize(recovery.getTotalBytes()),
            new ByteSize(recovery.getRecoveredBytes()),
            formatPercent(recovery.getRecoveredBytes(), recovery.getTotalBytes()),
            new ByteSize(recovery.getTotalBytes()),
            NO_VALUE,
            NO_VALUE,
            NO_VALUE,
            recovery.getLastError());
      }
    }
    return table;
  }

  private CatTable listNodes(List<NodeReport> reports) {
    var table =
        new CatTable(
            "ip",
            "heap.percent",
            "ram.percent",
            "cpu",
            "load_1m",
            "load_5m",
            "load_15m",
            "node.role",
            "node.roles",
            "cluster_manager",
            "name",
            "zone",
            "state",
            "http_address",
            "disk.avail",
            "disk.total",
            "uptime",
            "version",
            "feature_level");
    String leaderName = metadata.hasCatalogLease() ? metadata.findControllerLeaderName() : null;
    for (NodeReport report : reports) {
      NodeInfo node = report.node();
      NodeStatistics statistics = report.statistics();
      boolean answered = report.hasAnswered();
      String liveState = node.getDraining() ? "draining" : "up";
      table.addRow(
          getHost(node),
          answered ? 100 * statistics.getHeapUsedBytes() / statistics.getHeapMaxBytes() : null,
          NO_VALUE,
          NO_VALUE,
          NO_VALUE,
          NO_VALUE,
          NO_VALUE,
          formatRoles(node, "d", "m", "dm"),
          formatRoles(node, "data", "cluster_manager", "cluster_manager,data"),
          node.getName().equals(leaderName) ? "*" : NO_VALUE,
          node.getName(),
          node.getZone(),
          answered ? liveState : "down",
          node.getHttpAddress(),
          answered ? new ByteSize(statistics.getDiskFreeBytes()) : null,
          answered ? new ByteSize(statistics.getDiskTotalBytes()) : null,
          answered ? statistics.getUptimeMillis() / 1000 + "s" : null,
          statistics.getRelease().isEmpty() ? NO_VALUE : statistics.getRelease(),
          node.getSupportedFeatureLevel());
    }
    return table;
  }

  private static String formatRoles(
      NodeInfo node, String dataRole, String controllerRole, String bothRoles) {
    if (node.getRunsController()) {
      return node.getHoldsData() ? bothRoles : controllerRole;
    }
    return node.getHoldsData() ? dataRole : NO_VALUE;
  }

  private CatTable listHealth(Assessment assessment) {
    var table =
        new CatTable(
            "epoch",
            "timestamp",
            "cluster",
            "status",
            "node.total",
            "node.data",
            "discovered_cluster_manager",
            "shards",
            "pri",
            "relo",
            "init",
            "unassign",
            "pending_tasks",
            "max_task_wait_time",
            "active_shards_percent");
    Health total = assessment.total();
    int copyCount = total.active() + total.initializing() + total.unassigned();
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    table.addRow(
        now.getEpochSecond(),
        DateTimeFormatter.ISO_LOCAL_TIME.format(now.atOffset(ZoneOffset.UTC)),
        assessment.state().cluster().getName(),
        total.status(),
        assessment.countNodes(false),
        assessment.countNodes(true),
        metadata.hasCatalogLease(),
        total.active(),
        total.activePrimaries(),
        NO_VALUE,
        total.initializing(),
        total.unassigned(),
        NO_VALUE,
        NO_VALUE,
        copyCount == 0 ? formatPercent(1, 1) : formatPercent(total.active(), copyCount));
    return table;
  }

  static String getHost(NodeInfo node) {
    String address = node.getTransportAddress();
    return address.isEmpty() ? NO_VALUE : address.substring(0, address.lastIndexOf(':'));
  }

  private static String formatPercent(long part, long total) {
    return String.format(Locale.ROOT, "%.1f%%", 100.0 * part / Math.max(1, total));
  }
}
