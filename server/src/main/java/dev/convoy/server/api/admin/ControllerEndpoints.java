package dev.convoy.server.api.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ChangeControllers;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RaftMemberStatus;
import dev.convoy.protocol.controller.leadership.Upgrades;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.ControllerAdministration;
import dev.convoy.server.metadata.ControllerAdministration.ControllerReport;
import dev.convoy.server.metadata.client.MetadataService;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The state, membership and repair of the controllers, and the progress of an upgrade. */
public final class ControllerEndpoints {
  private static final String STATUS_PATH = "/_cluster/controllers";
  private static final String TRUST_PATH = STATUS_PATH + "/_trust_local_log";

  private final MetadataService metadata;
  private final ControllerAdministration controllers;

  public ControllerEndpoints(MetadataService metadata, ControllerAdministration controllers) {
    this.metadata = metadata;
    this.controllers = controllers;
  }

  /** Returns whether a node serves {@code route} before it has joined its cluster. */
  public static boolean isAvailableBeforeJoin(Route route) {
    return route.pattern().equals(STATUS_PATH) || route.pattern().equals(TRUST_PATH);
  }

  public void registerRoutes(Router router) {
    String nodePath = STATUS_PATH + "/{node}";
    router.add(
        "GET",
        STATUS_PATH,
        Privilege.ADMIN,
        Set.of(),
        _ -> controllers.collectReports().thenApply(ControllerEndpoints::formatControllers));
    router.add(
        "PUT", nodePath, Privilege.ADMIN, Set.of(), request -> changeControllers(request, false));
    router.add(
        "DELETE", nodePath, Privilege.ADMIN, Set.of(), request -> changeControllers(request, true));
    router.addSynchronous(
        "POST", TRUST_PATH, Privilege.ADMIN, Set.of("accept_data_loss"), this::trustLocalLog);
    router.add(
        "GET",
        "/_cluster/upgrade",
        Privilege.ADMIN,
        Set.of(),
        _ -> controllers.collectReports().thenApply(this::formatUpgrade));
  }

  private CompletableFuture<RestResponse> changeControllers(RestRequest request, boolean remove) {
    String node = request.getParameter("node");
    return controllers
        .collectReports()
        .thenCompose(
            reports -> {
              RaftMemberStatus leader =
                  findLeader(reports)
                      .orElseThrow(
                          () ->
                              new ConvoyException(
                                  ErrorCode.CONTROLLER_NOT_DISCOVERED,
                                  "the controllers have no leader"));
              return metadata.submit(
                  Command.newBuilder()
                      .setChangeControllers(
                          ChangeControllers.newBuilder()
                              .setNode(node)
                              .setRemove(remove)
                              .addAllRaftMembers(leader.getMembersList()))
                      .build());
            })
        .thenApply(_ -> RestResponse.ofAcknowledgement());
  }

  private RestResponse trustLocalLog(RestRequest request) {
    if (!request.getBoolean("accept_data_loss", false)) {
      throw ConvoyException.illegalArgument(
          "metadata changes that only unreachable controllers hold would be lost; "
              + "confirm with [accept_data_loss=true]");
    }
    controllers.trustLocalLog();
    return RestResponse.ofAcknowledgement();
  }

  private RestResponse formatUpgrade(List<ControllerReport> reports) {
    ClusterState state = metadata.getState();
    ObjectNode response =
        Json.MAPPER
            .createObjectNode()
            .put("feature_level", FeatureLevel.getActiveNumber(state.cluster()));
    ObjectNode levels = response.putObject("supported_feature_levels");
    state.nodes().forEach((name, node) -> levels.put(name, Upgrades.getSupportedLevel(node)));
    // A Raft leader on an older release knows of no higher level, and so waits for nothing.
    Set<String> blockers =
        new LinkedHashSet<>(Upgrades.listBlockingNodes(state, FeatureLevel.LATEST.getNumber()));
    findLeader(reports).ifPresent(leader -> blockers.addAll(leader.getUpgradeBlockersList()));
    blockers.forEach(response.putArray("waiting_for")::add);
    Upgrades.listLegacyIndices(state).forEach(response.putArray("indices_before_level_3")::add);
    return RestResponse.ofJson(response);
  }

  private static RestResponse formatControllers(List<ControllerReport> reports) {
    ObjectNode response = Json.MAPPER.createObjectNode().putNull("leader");
    ArrayNode entries = response.putArray("controllers");
    for (ControllerReport report : reports) {
      RaftMemberStatus member = report.status().getMember();
      if (member.getIsLeader()) {
        response.put("leader", report.name());
      }
      entries
          .addObject()
          .put("name", report.name())
          .put("address", report.address())
          .put(
              "member", findLeader(reports).orElse(member).getMembersList().contains(report.name()))
          .put("term", report.status().getRaftTerm())
          .put("last_log_term", report.status().getLastLogTerm())
          .put("last_log_index", report.status().getLastLogIndex())
          .put("problem", member.getProblem().isEmpty() ? null : member.getProblem());
    }
    return RestResponse.ofJson(response);
  }

  private static Optional<RaftMemberStatus> findLeader(List<ControllerReport> reports) {
    return reports.stream()
        .map(report -> report.status().getMember())
        .filter(RaftMemberStatus::getIsLeader)
        .findFirst();
  }
}
