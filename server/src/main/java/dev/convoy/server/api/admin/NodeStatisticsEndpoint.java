package dev.convoy.server.api.admin;

import dev.convoy.model.Json;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeStatistics;
import dev.convoy.server.admin.NodeStatisticsService;
import dev.convoy.server.admin.NodeStatisticsService.NodeReport;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.rest.RequiredKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The part of {@code _nodes/stats} that Convoy has a counterpart for. {@code /metrics} has more.
 */
record NodeStatisticsEndpoint(NodeConfig config, NodeStatisticsService statistics) {
  void registerRoutes(Router router) {
    router.add(
        "GET", "/_nodes/stats|/_nodes/{node}/stats", Privilege.READ, Set.of(), this::getStatistics);
  }

  private CompletableFuture<RestResponse> getStatistics(RestRequest request) {
    List<String> patterns =
        Arrays.stream(request.getParameter("node", "_all").split(",", -1))
            .map(name -> name.equals("_local") ? config.nodeName() : name.replace("_all", "*"))
            .toList();
    return statistics
        .collectReports(
            name -> patterns.stream().anyMatch(pattern -> Wildcards.matches(pattern, name)))
        .thenApply(
            reports -> {
              List<NodeReport> answered = reports.stream().filter(NodeReport::hasAnswered).toList();
              ObjectNode response = Json.MAPPER.createObjectNode();
              response
                  .putObject("_nodes")
                  .put("total", reports.size())
                  .put("successful", answered.size())
                  .put("failed", reports.size() - answered.size());
              ObjectNode nodes =
                  response.put("cluster_name", config.clusterName()).putObject("nodes");
              answered.forEach(
                  report ->
                      describeNode(request, nodes.putObject(report.node().getName()), report));
              return RestResponse.ofJson(response);
            });
  }

  static void addRoles(ObjectNode entry, NodeInfo node) {
    ArrayNode roles = entry.putArray("roles");
    if (node.getHoldsData()) {
      roles.add("data");
    }
    if (node.getRunsController()) {
      roles.add("master");
    }
  }

  private static void describeNode(RestRequest request, ObjectNode entry, NodeReport report) {
    NodeInfo node = report.node();
    NodeStatistics figures = report.statistics();
    entry
        .put("timestamp", System.currentTimeMillis())
        .put("name", node.getName())
        .put("transport_address", node.getTransportAddress())
        .put("host", CatEndpoints.getHost(node));
    addRoles(entry, node);
    entry.putObject("attributes").put("zone", node.getZone());
    ObjectNode cpu = entry.putObject("process").putObject("cpu");
    RequiredKeys.NODE_CPU.addTo(cpu.put("total_in_millis", figures.getCpuMillis()), request);
    entry
        .putObject("jvm")
        .put("uptime_in_millis", figures.getUptimeMillis())
        .putObject("mem")
        .put("heap_used_in_bytes", figures.getHeapUsedBytes())
        .put("heap_used_percent", 100 * figures.getHeapUsedBytes() / figures.getHeapMaxBytes())
        .put("heap_max_in_bytes", figures.getHeapMaxBytes());
    ObjectNode disks = entry.putObject("fs");
    for (ObjectNode disk : List.of(disks.putObject("total"), disks.putArray("data").addObject())) {
      disk.put("total_in_bytes", figures.getDiskTotalBytes())
          .put("free_in_bytes", figures.getDiskFreeBytes())
          .put("available_in_bytes", figures.getDiskFreeBytes());
    }
  }
}
