package dev.convoy.protocol.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.leadership.Completeness;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OwnGrantTest {
  private final ControllerFixture home = new ControllerFixture("home", 1, "east", "west");
  private final OwnGrant ownGrant = new OwnGrant(home.getState().cluster(), 0);

  @Test
  void remainderIsStoredOnlyOnceTheAgentHasHadTimeToRenew() {
    home.update(Completeness::trackLineage);
    home.update(
        transaction -> {
          transaction.updateCluster(
              cluster ->
                  cluster
                      .getFailoverBuilder()
                      .setGroupConfirmed(true)
                      .addAllGroup(List.of("home", "east", "west")));
          assertThat(
                  ownGrant.tryGrant(
                      transaction, OwnGrant.describeGrant(transaction.getCluster()), 0))
              .isTrue();
        });

    assertThat(tickAndGetStoredMillis(6_000)).isEqualTo(15_000);
    assertThat(tickAndGetStoredMillis(6_500)).isEqualTo(15_000);
    assertThat(tickAndGetStoredMillis(7_000)).isEqualTo(8_000);
  }

  private long tickAndGetStoredMillis(long nowMillis) {
    home.update(
        transaction -> ownGrant.tick(transaction, TimeUnit.MILLISECONDS.toNanos(nowMillis)));
    return TimeUnit.NANOSECONDS.toMillis(
        home.getState().cluster().getLeadership().getGrant().getDurationNanos());
  }
}
