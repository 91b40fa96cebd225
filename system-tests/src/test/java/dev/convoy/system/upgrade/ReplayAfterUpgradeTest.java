package dev.convoy.system.upgrade;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.local.Installation;
import dev.convoy.system.fixture.TestCluster;
import dev.convoy.system.write.EventBatches;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ReplayAfterUpgradeTest {
  private static final int GENERATION_COUNT = 15;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(1, 1).withInitialClassPath(Release.FIRST::buildClassPath);

  @Test
  void generationsOfTheFirstReleaseGetTheirTimeRanges() {
    var events = new EventBatches(cluster.getClient("home"), "events");
    events.createStream(2);
    for (int generation = 0; generation < GENERATION_COUNT; generation++) {
      assertThat(events.createEvents(generation * 10, 10)).containsOnly(201);
      events.rollOver();
      if (generation == 2) {
        events.client().post("/_flush", null);
      }
    }

    cluster.getControl().stop("home-0");
    cluster.getControl().setNodeClassPath("home-0", Installation.getConvoyClassPath());
    cluster.getControl().start("home-0");

    waitUntilAsserted(() -> assertThat(events.countEvents()).isEqualTo(GENERATION_COUNT * 10));
    events.waitUntilGenerationsAreFinished();
    assertThat(events.createEvents(0, GENERATION_COUNT * 10)).containsOnly(409);
  }
}
