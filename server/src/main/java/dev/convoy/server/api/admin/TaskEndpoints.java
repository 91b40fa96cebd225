package dev.convoy.server.api.admin;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.TaskList;
import dev.convoy.model.proto.TaskRequest;
import dev.convoy.server.admin.SearchTasks;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists and cancels the running searches of all nodes. */
record TaskEndpoints(MetadataService metadata, SearchTasks tasks) {
  private static final Pattern TASK_ID = Pattern.compile("(.+):(\\d{1,18})");

  void registerRoutes(Router router) {
    // A description shows the query of another key.
    router.add(
        "GET",
        "/_tasks",
        Privilege.ADMIN,
        Set.of(
            "detailed", "actions", "group_by=nodes", "group_by=none", "wait_for_completion=false"),
        this::listTasks);
    router.add("POST", "/_tasks/{task_id}/_cancel", Privilege.ADMIN, Set.of(), this::cancelTask);
  }

  private CompletableFuture<RestResponse> listTasks(RestRequest request) {
    List<NodeInfo> nodes =
        metadata.getState().nodes().values().stream().filter(NodeInfo::getAlive).toList();
    boolean isDetailed = request.getBoolean("detailed", false);
    List<String> actions = request.getList("actions");
    List<CompletableFuture<Optional<TaskList>>> answers =
        nodes.stream()
            .map(
                node ->
                    tasks
                        .requestTasks(node.getName(), TaskRequest.getDefaultInstance())
                        .thenApply(Optional::of)
                        .exceptionally(_ -> Optional.empty()))
            .toList();
    return Futures.collectResults(answers)
        .thenApply(
            lists -> {
              ObjectNode response = Json.MAPPER.createObjectNode();
              response.putObject("nodes");
              for (int i = 0; i < nodes.size(); i++) {
                String node = nodes.get(i).getName();
                if (lists.get(i).isEmpty()) {
                  response
                      .withArrayProperty("node_failures")
                      .addObject()
                      .put("type", "failed_node_exception")
                      .put("reason", "the node did not answer")
                      .put("node_id", node);
                }
                lists.get(i).orElse(TaskList.getDefaultInstance()).getTasksList().stream()
                    .filter(
                        task ->
                            actions.isEmpty()
                                || actions.stream()
                                    .anyMatch(
                                        action -> Wildcards.matches(action, task.getAction())))
                    .forEach(task -> addTask(response, node, task, isDetailed));
              }
              if (request.getParameter("group_by", "nodes").equals("none")) {
                ArrayNode ungrouped = response.putArray("tasks");
                response.path("nodes").forEach(node -> node.path("tasks").forEach(ungrouped::add));
                response.remove("nodes");
              }
              return RestResponse.ofJson(response);
            });
  }

  private CompletableFuture<RestResponse> cancelTask(RestRequest request) {
    Matcher id = TASK_ID.matcher(request.getParameter("task_id"));
    if (!id.matches() || !metadata.getState().nodes().containsKey(id.group(1))) {
      throw ConvoyException.illegalArgument("[task_id] must be NODE:NUMBER, as in GET /_tasks");
    }
    return tasks
        .requestTasks(
            id.group(1),
            TaskRequest.newBuilder().setCancelledId(Long.parseLong(id.group(2))).build())
        .thenApply(
            list -> {
              if (list.getTasksCount() == 0) {
                throw new ConvoyException(
                    ErrorCode.RESOURCE_NOT_FOUND, "task [" + id.group() + "] is not running");
              }
              ObjectNode response = Json.MAPPER.createObjectNode();
              addTask(response, id.group(1), list.getTasks(0), false);
              return RestResponse.ofJson(response);
            });
  }

  private static void addTask(
      ObjectNode response, String node, TaskList.Task task, boolean isDetailed) {
    ObjectNode entry =
        response
            .withObjectProperty("nodes")
            .withObjectProperty(node)
            .put("name", node)
            .withObjectProperty("tasks")
            .putObject(node + ":" + task.getId())
            .put("node", node)
            .put("id", task.getId())
            .put("type", "transport")
            .put("action", task.getAction())
            .put(
                "start_time_in_millis",
                System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(task.getRunningNanos()))
            .put("running_time_in_nanos", task.getRunningNanos())
            .put("cancellable", true)
            .put("cancelled", task.getCancelled());
    entry.putObject("headers");
    if (isDetailed) {
      entry.put("description", task.getDescription());
    }
  }
}
