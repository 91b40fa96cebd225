package dev.convoy.system.upgrade;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.Installation;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Requests with several targets on an upgraded node, before the feature level has risen. */
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class RejectedRequestDuringUpgradeTest {
  private static final String TEMPLATE = "{\"index_patterns\":[\"%s\"],\"data_stream\":{}}";

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(1, 3).withInitialClassPath(Release.FIRST::buildClassPath);

  @Test
  void rejectedRequestChangesNothingUnderAControllerOfEitherRelease() {
    cluster.getClient("home").put("/_index_template/used", TEMPLATE.formatted("events"));
    cluster.getClient("home").put("/_data_stream/events", null);

    upgradeNode("home-0");
    assertRequestsAreAtomic(cluster.getClient("home-0"));

    upgradeNode("home-1");
    cluster.getControl().stop("home-2");
    assertRequestsAreAtomic(cluster.getClient("home-0"));
  }

  private void upgradeNode(String node) {
    cluster.getControl().stop(node);
    // This commit shows that another node leads the controllers.
    cluster.getClient("home-2").put("/_index_template/" + node, TEMPLATE.formatted(node));
    cluster.getControl().setNodeClassPath(node, Installation.getConvoyClassPath());
    cluster.getControl().start(node);
    waitUntilAsserted(() -> cluster.getClient(node).get("/_index_template/" + node));
    cluster.waitUntilGreen(node);
  }

  private static void assertRequestsAreAtomic(RestClient client) {
    List<String> paths = List.of("/first", "/second", "/_index_template/unused");
    client.put("/first", null);
    client.put("/second", null);
    client.put("/_index_template/unused?create=true", TEMPLATE.formatted("unused"));

    assertThat(
            List.of(
                client.send("DELETE", "/first,.ds-events-000001,second", null),
                client.send("DELETE", "/_index_template/unused,used", null),
                client.send(
                    "PUT", "/_index_template/unused?create=true", TEMPLATE.formatted("other"))))
        .allMatch(response -> response.status() == 400);
    assertThat(paths).allMatch(path -> client.send("GET", path, null).isSuccessful());

    client.delete("/first,second");
    client.delete("/_index_template/unused");
    assertThat(paths).allMatch(path -> client.send("GET", path, null).status() == 404);
    assertThat(client.get("/_cluster/upgrade").required("feature_level").asInt())
        .isEqualTo(FeatureLevel.INITIAL.getNumber());
  }
}
