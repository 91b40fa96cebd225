package dev.convoy.server.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeStatistics;
import dev.convoy.model.proto.RecoveryStatus;
import dev.convoy.protocol.controller.IndexSettings;
import dev.convoy.server.admin.CatTable.ByteSize;
import dev.convoy.server.admin.HealthMonitor.Assessment;
import dev.convoy.server.admin.NodeStatisticsService.NodeReport;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.rest.TargetResolver;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** The {@code _cat} tables. */
final class CatEndpoints {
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
        (_, indices) ->
            copies.run(Operation.READ_STATISTICS, indices, 0).thenApply(CatEndpoints::listShards));
    addTable(
        router,
        "/_cat/recovery|/_cat/recovery/{target}",
        (_, indices) ->
            nodes.collectReports().thenApply(reports -> listRecoveries(indices, reports)));
    addTable(
        router, "/_cat/nodes", (_, _) -> nodes.collectReports().thenApply(CatEndpoints::listNodes));
    addTable(
        router,
        "/_cat/health",
        (state, indices) ->
            health
                .addNodeProblems(health.assessIndices(state, indices))
                .thenApply(CatEndpoints::listHealth));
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
            "health",
            "status",
            "index",
            "uuid",
            "pri",
            "rep",
            "docs.count",
            "docs.deleted",
            "store.size",
            "pri.store.size");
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
          new ByteSize(CopyReport.sumStatistic(indexReports, true, CopyStatus::getSizeBytes)));
    }
    return table;
  }

  private static CatTable listShards(List<CopyReport> reports) {
    var table = new CatTable("index", "shard", "prirep", "state", "docs", "store", "node");
    for (CopyReport copy : reports) {
      CopyStatus status = copy.status();
      String inactiveState = copy.hasFailed() ? "UNASSIGNED" : "INITIALIZING";
      table.addRow(
          copy.index().getName(),
          copy.shardId().shard(),
          switch (copy.role()) {
            case PRIMARY -> "p";
            case BACKUP, LEARNER -> "r";
            case SEARCH -> "s";
          },
          copy.isServing() ? status.getState().name() : inactiveState,
          copy.isServing() ? status.getDocumentCount() : null,
          copy.isServing() ? new ByteSize(status.getSizeBytes()) : null,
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
            "repository",
            "target_node",
            "files_recovered",
            "files_total",
            "bytes_recovered",
            "bytes_percent",
            "bytes_total",
            "last_error");
    Map<Long, String> namesByUuid =
        indices.stream().collect(Collectors.toMap(IndexInfo::getUuid, IndexInfo::getName));
    for (NodeReport report : reports) {
      for (RecoveryStatus recovery : report.statistics().getRecoveriesList()) {
        String name = namesByUuid.get(recovery.getKey().getIndexUuid());
        if (name == null) {
          continue;
        }
        double percent =
            100.0 * recovery.getRecoveredBytes() / Math.max(1, recovery.getTotalBytes());
        table.addRow(
            name,
            recovery.getKey().getShard(),
            recovery.getElapsedMillis() + "ms",
            "object_store",
            recovery.getStage(),
            recovery.getSourceCluster(),
            report.node().getName(),
            recovery.getRecoveredFiles(),
            recovery.getTotalFiles(),
            new ByteSize(recovery.getRecoveredBytes()),
            String.format(Locale.ROOT, "%.1f%%", percent),
            new ByteSize(recovery.getTotalBytes()),
            recovery.getLastError());
      }
    }
    return table;
  }

  private static CatTable listNodes(List<NodeReport> reports) {
    var table =
        new CatTable(
            "name",
            "zone",
            "node.role",
            "state",
            "http_address",
            "heap.percent",
            "disk.avail",
            "disk.total",
            "uptime");
    for (NodeReport report : reports) {
      NodeInfo node = report.node();
      NodeStatistics statistics = report.statistics();
      boolean answered = report.hasAnswered();
      String liveState = node.getDraining() ? "draining" : "up";
      table.addRow(
          node.getName(),
          node.getZone(),
          node.getHoldsData() ? "d" : "-",
          answered ? liveState : "down",
          node.getHttpAddress(),
          answered ? 100 * statistics.getHeapUsedBytes() / statistics.getHeapMaxBytes() : null,
          answered ? new ByteSize(statistics.getDiskFreeBytes()) : null,
          answered ? new ByteSize(statistics.getDiskTotalBytes()) : null,
          answered ? statistics.getUptimeMillis() / 1000 + "s" : null);
    }
    return table;
  }

  private static CatTable listHealth(Assessment assessment) {
    var table =
        new CatTable(
            "cluster", "status", "node.total", "node.data", "shards", "pri", "init", "unassign");
    Health total = assessment.total();
    table.addRow(
        assessment.state().cluster().getName(),
        total.status(),
        assessment.countNodes(false),
        assessment.countNodes(true),
        total.active(),
        total.activePrimaries(),
        total.initializing(),
        total.unassigned());
    return table;
  }
}
