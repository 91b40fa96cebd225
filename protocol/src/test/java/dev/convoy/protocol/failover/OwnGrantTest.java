package dev.convoy.protocol.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.Grant;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.leadership.Completeness;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OwnGrantTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final ControllerFixture east = new ControllerFixture("east", 1, "home", "west");
  private final OwnGrant ownGrant = new OwnGrant(ClusterInfo.getDefaultInstance(), 0);
  private final Grant grant =
      Grant.newBuilder().setHolder("home").setDurationNanos(WriteLease.DURATION_NANOS).build();

  @BeforeEach
  void makeGrant() {
    east.update(
        transaction -> {
          Completeness.trackLineage(transaction);
          transaction.updateCluster(
              cluster -> cluster.getFailoverBuilder().addAllGroup(List.of("home", "east", "west")));
          assertThat(ownGrant.tryGrant(transaction, grant, 0)).isTrue();
        });
  }

  @Test
  void renewalWithoutATransactionDelaysTheGrantToAnotherCluster() {
    assertThat(tryRenew(10 * SECOND)).isTrue();

    assertThat(ownGrant.collectRenewals(24 * SECOND)).isEqualTo(10 * SECOND);
    assertThat(ownGrant.isHeldByOther(getCluster(), "west", 24 * SECOND)).isTrue();
  }

  @Test
  void grantIsNotRenewedBeforeItsCommit() {
    assertThat(ownGrant.tryRenew(ClusterInfo::getDefaultInstance, grant, SECOND)).isFalse();
  }

  /** The renewing thread can have read its clock, and be descheduled while the agent decides. */
  @ParameterizedTest
  @ValueSource(strings = {"expiry", "release", "remainder"})
  void delayedRenewalFailsOnceTheAgentCountsOnTheEndOfTheGrant(String cause) {
    ClusterInfo committed = getCluster();
    switch (cause) {
      case "expiry" -> ownGrant.collectRenewals(15 * SECOND);
      case "release" ->
          east.update(transaction -> ownGrant.releaseGrant(transaction, grant, 6 * SECOND));
      default -> List.of(5_000, 6_000).forEach(this::tickAndGetStoredMillis);
    }

    assertThat(ownGrant.tryRenew(() -> committed, grant, SECOND)).isFalse();
  }

  @Test
  void remainderIsStoredOnlyOnceTheAgentHasHadTimeToRenew() {
    assertThat(tickAndGetStoredMillis(6_000)).isEqualTo(15_000);
    assertThat(tickAndGetStoredMillis(6_500)).isEqualTo(15_000);
    assertThat(tickAndGetStoredMillis(7_000)).isEqualTo(8_000);
  }

  /** A controller below level 4 waits only 5 s after a boot. */
  @ParameterizedTest
  @CsvSource({"3, 5", "4, 8"})
  void readLeaseFollowsTheGrantorsFeatureLevel(int featureLevel, int expectedSeconds) {
    ClusterInfo grantor = ClusterInfo.newBuilder().setFeatureLevel(featureLevel).build();

    assertThat(
            OwnGrant.describeGrant(grantor, FailoverMessage.getDefaultInstance())
                .getDurationNanos())
        .isEqualTo(Duration.ofSeconds(expectedSeconds).toNanos());
  }

  private long tickAndGetStoredMillis(long nowMillis) {
    east.update(transaction -> ownGrant.tick(transaction, Duration.ofMillis(nowMillis).toNanos()));
    return Duration.ofNanos(getCluster().getLeadership().getGrant().getDurationNanos()).toMillis();
  }

  private boolean tryRenew(long nowNanos) {
    return ownGrant.tryRenew(this::getCluster, grant, nowNanos);
  }

  private ClusterInfo getCluster() {
    return east.getState().cluster();
  }
}
