package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Json;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.settings.IndexSettings;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class RetentionCheckerTest {
  private static final String STREAM = "policy-stream-1";
  private static final String POLICY = "minute";

  private final CatalogSimulation simulation = new CatalogSimulation(1, false, null);
  private final Controller home = simulation.clusters.get(0);
  private final Controller east = simulation.clusters.get(1);
  private int serial;

  @Test
  void generationKeepsThePolicyOfBothLeadersBesideAnOverrideThatAUserChoseForItsSuccessors() {
    ObjectNode policy = Json.MAPPER.createObjectNode();
    policy.withObject("/policy/phases/hot/actions/rollover").put("max_age", "1h");
    policy.withObject("/policy/phases/delete").put("min_age", "60000ms");
    policy.withObject("/policy/phases/delete/actions/delete");
    runCommand(home, PolicyCommands.putResource(Resource.Kind.LIFECYCLE_POLICY, POLICY, policy));
    putTemplate(home, "preferred", 1, STREAM, POLICY);
    exchangeCatalogs(home, east);
    simulation.promoteCluster(east);
    putTemplate(home, "fallback", 0, STREAM, "unlimited");
    putTemplate(east, "preferred", 1, STREAM, POLICY);
    putTemplate(east, "fallback", 0, "other", POLICY);

    runCommand(home, Command.newBuilder().setCreateStream(STREAM));
    long uuid = home.getState().streams().get(STREAM).getIndexUuids(0);
    putTemplate(home, "preferred", 1, "other", POLICY);
    exchangeCatalogs(east, home);

    assertThat(east.getState().streams().get(STREAM).getTemplate()).startsWith(STREAM + "-local-");
    assertThat(east.getState().indices().get(uuid).getSettingsMap())
        .containsEntry(IndexSettings.LIFECYCLE_NAME, POLICY);
  }

  /** Repeats the exchange, which the simulation interrupts at random. */
  private void exchangeCatalogs(Controller leader, Controller member) {
    for (int count = 0; count < 5; count++) {
      simulation.exchangeCatalogs(leader, member);
    }
  }

  private void putTemplate(
      Controller cluster, String name, int priority, String pattern, String policyName) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("priority", priority);
    body.put("index_patterns", pattern).putObject("data_stream");
    body.withObject("/template/settings")
        .put(PolicyCommands.SERIAL_SETTING, ++serial)
        .put(IndexSettings.LIFECYCLE_NAME, policyName);
    runCommand(cluster, PolicyCommands.putResource(Resource.Kind.INDEX_TEMPLATE, name, body));
  }

  private void runCommand(Controller cluster, Command.Builder command) {
    assertThat(simulation.tryCommand(cluster, command.build())).as("%s", command).isTrue();
  }
}
