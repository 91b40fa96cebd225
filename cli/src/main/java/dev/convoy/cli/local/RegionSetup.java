package dev.convoy.cli.local;

import static dev.convoy.cli.local.ClusterLayout.HOME_REGION;
import static dev.convoy.cli.local.ProcessSupervisor.STARTUP_TIMEOUT;

import dev.convoy.cli.local.ClusterManifest.Node;
import dev.convoy.cli.local.ClusterManifest.Region;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Connects running regions through the same REST calls that an operator would make. */
record RegionSetup(ClusterManifest manifest, ProcessSupervisor supervisor) {

  void waitUntilNodesJoined() {
    for (Node node : manifest.listNodes()) {
      Polling.waitUntil(
          node.name() + " reports all nodes of its region",
          STARTUP_TIMEOUT,
          () -> {
            manifest.listNodes().forEach(supervisor::requireAlive);
            JsonNode health = node.createClient().get("/_cluster/health");
            return health.path("number_of_nodes").asInt(0) >= manifest.layout().nodesPerRegion();
          });
    }
  }

  void configureFollowing() {
    if (manifest.regions().size() == 1) {
      return;
    }
    for (Region region : manifest.regions()) {
      region.createClient().put("/_cluster/settings", Map.of("persistent", listSeeds(region)));
      if (!region.name().equals(HOME_REGION)) {
        region
            .createClient()
            .put(
                "/_ccr/auto_follow/" + HOME_REGION,
                Map.of("remote_cluster", HOME_REGION, "leader_index_patterns", List.of("*")));
      }
    }
    // With two regions a majority would need both, so the follower could stop the leader.
    if (manifest.regions().size() > 2) {
      Map<String, List<String>> group = Map.of("clusters", manifest.layout().listRegions());
      manifest.regions().forEach(region -> region.createClient().put("/_failover/group", group));
    }
    // Home is last: it needs a follower's grant only once that follower has joined.
    manifest
        .listNodes()
        .reversed()
        .forEach(
            node ->
                Polling.waitUntil(
                    node.name() + " answers complete reads",
                    STARTUP_TIMEOUT,
                    () ->
                        node.createClient()
                                .get("/_failover")
                                .path("leader")
                                .asString("")
                                .equals(HOME_REGION)
                            && node.createClient()
                                .send("GET", "/_count?max_staleness=0", null)
                                .isSuccessful()));
  }

  void waitUntilWritable() {
    Polling.waitUntil(
        "a region accepts writes",
        STARTUP_TIMEOUT,
        () -> manifest.regions().stream().anyMatch(RegionSetup::isWritable));
  }

  /** Not the load balancer's check, which some nodes of a large region fail for a minute. */
  private static boolean isWritable(Region region) {
    return region.nodes().stream()
        .map(node -> node.createClient().send("GET", "/_failover", null))
        .allMatch(
            response ->
                response.isSuccessful() && response.parseJson().path("writable").asBoolean());
  }

  private Map<String, List<String>> listSeeds(Region region) {
    ClusterLayout layout = manifest.layout();
    Map<String, List<String>> settings = new HashMap<>();
    for (String remote : layout.listRegions()) {
      if (!remote.equals(region.name())) {
        settings.put(
            "cluster.remote." + remote + ".seeds",
            layout.listControllers(remote).stream()
                .map(node -> LoopbackPorts.formatAddress(layout.getTransportPort(node)))
                .toList());
      }
    }
    return settings;
  }
}
