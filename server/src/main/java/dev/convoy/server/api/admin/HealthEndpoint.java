package dev.convoy.server.api.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.proto.HealthProblem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.server.admin.Health;
import dev.convoy.server.admin.Health.Status;
import dev.convoy.server.admin.HealthMonitor;
import dev.convoy.server.admin.HealthMonitor.Assessment;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.rest.TargetResolver;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/** {@code _cluster/health}, computed from what the copies themselves report. */
final class HealthEndpoint {
  private static final Pattern NODE_CONDITION = Pattern.compile("([<>]=?|)(\\d{1,9})");

  private final HealthMonitor monitor;

  HealthEndpoint(HealthMonitor monitor) {
    this.monitor = monitor;
  }

  void registerRoutes(Router router) {
    Set<String> parameters =
        Route.addParameters(
            CatalogEndpoints.TIMEOUT_PARAMETERS,
            "level",
            "local",
            "expand_wildcards",
            "wait_for_status",
            "wait_for_nodes",
            "wait_for_no_initializing_shards",
            "wait_for_no_relocating_shards");
    // Shippers check the health with their own key. It covers the indices that the key may read.
    router.add("GET", "/_cluster/health", Privilege.AUTHENTICATED, parameters, this::getHealth);
    router.add("GET", "/_cluster/health/{target}", Privilege.READ, parameters, this::getHealth);
  }

  private CompletableFuture<RestResponse> getHealth(RestRequest request) {
    return monitor
        .waitUntil(
            () -> assessTarget(request),
            assessment -> meetsConditions(request, assessment),
            request.getDuration("timeout", HealthMonitor.DEFAULT_TIMEOUT))
        .thenApply(
            assessment ->
                formatResponse(request, assessment, !meetsConditions(request, assessment)));
  }

  private CompletableFuture<Assessment> assessTarget(RestRequest request) {
    CompletableFuture<Assessment> indices =
        monitor.assessListing(state -> TargetResolver.resolveIndices(state, request));
    return request.getParameter("target", "").isEmpty()
        ? monitor.addNodeProblems(indices)
        : indices;
  }

  private static boolean meetsConditions(RestRequest request, Assessment assessment) {
    String expectedStatus = request.getParameter("wait_for_status", "red");
    Status worstAccepted =
        switch (expectedStatus) {
          case "green" -> Status.GREEN;
          case "yellow" -> Status.YELLOW;
          case "red" -> Status.RED;
          default ->
              throw ConvoyException.illegalArgument(
                  "unknown cluster health status [" + expectedStatus + "]");
        };
    // A copy moves by initializing its replacement.
    boolean mustBeSettled =
        request.getBoolean("wait_for_no_initializing_shards", false)
            || request.getBoolean("wait_for_no_relocating_shards", false);
    return meetsNodeCondition(
            request.getParameter("wait_for_nodes", ">=0"), assessment.countNodes(false))
        && !assessment.isTargetMissing()
        && assessment.total().status().compareTo(worstAccepted) <= 0
        && (!mustBeSettled || assessment.total().initializing() == 0);
  }

  private static boolean meetsNodeCondition(String condition, long nodeCount) {
    Matcher matcher = NODE_CONDITION.matcher(condition);
    if (!matcher.matches()) {
      throw ConvoyException.illegalArgument(
          "[wait_for_nodes] must look like 3 or >=3 but was [" + condition + "]");
    }
    int expected = Integer.parseInt(matcher.group(2));
    return switch (matcher.group(1)) {
      case ">" -> nodeCount > expected;
      case ">=" -> nodeCount >= expected;
      case "<" -> nodeCount < expected;
      case "<=" -> nodeCount <= expected;
      default -> nodeCount == expected;
    };
  }

  private static RestResponse formatResponse(
      RestRequest request, Assessment assessment, boolean timedOut) {
    ClusterState state = assessment.state();
    Health total = assessment.total();
    int copyCount = total.active() + total.initializing() + total.unassigned();
    ObjectNode response =
        Json.MAPPER.createObjectNode().put("cluster_name", state.cluster().getName());
    addCounts(response, total)
        .put("timed_out", timedOut)
        .put("number_of_nodes", assessment.countNodes(false))
        .put("number_of_data_nodes", assessment.countNodes(true))
        .put("unassigned_primary_shards", assessment.countShards() - total.activePrimaries())
        .put(
            "active_shards_percent_as_number",
            copyCount == 0 ? 100.0 : 100.0 * total.active() / copyCount);
    // Typed clients require these counters of Elasticsearch mechanisms that Convoy does not have.
    response
        .put("delayed_unassigned_shards", 0)
        .put("number_of_pending_tasks", 0)
        .put("number_of_in_flight_fetch", 0)
        .put("task_max_waiting_in_queue_millis", 0);
    for (HealthProblem problem : assessment.problems()) {
      // A reason can name any index.
      response
          .withArrayProperty("problems")
          .addObject()
          .put("node", problem.getNode())
          .put("check", problem.getCheck())
          .put("reason", request.permittedNames().test("*") ? problem.getReason() : null);
    }
    String level = request.getParameter("level", "cluster");
    if (level.equals("indices")) {
      ObjectNode indices = response.putObject("indices");
      assessment
          .byIndex()
          .forEach(
              (name, health) -> {
                IndexInfo index = assessment.getIndex(name);
                addCounts(indices.putObject(name), health)
                    .put(
                        "unassigned_primary_shards",
                        index.getShardCount() - health.activePrimaries())
                    .put("number_of_shards", index.getShardCount())
                    .put("number_of_replicas", IndexSettings.getReplicaCount(state, index));
              });
    } else if (!level.equals("cluster")) {
      throw ConvoyException.illegalArgument(
          "[level] must be [cluster] or [indices] but was [" + level + "]");
    }
    return RestResponse.ofJson(timedOut ? 408 : 200, response);
  }

  private static ObjectNode addCounts(ObjectNode node, Health health) {
    return node.put("status", health.status().toString())
        .put("active_primary_shards", health.activePrimaries())
        .put("active_shards", health.active())
        .put("relocating_shards", 0)
        .put("initializing_shards", health.initializing())
        .put("unassigned_shards", health.unassigned());
  }
}
