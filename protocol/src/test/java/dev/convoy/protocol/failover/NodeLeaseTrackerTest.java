package dev.convoy.protocol.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.ReadAdmission;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeLeaseTrackerTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final ControllerStatus LEASE_OFFER =
      ControllerStatus.newBuilder().setLeaseEpoch(1).setLeaseRemainingNanos(10 * SECOND).build();

  private final NodeLeaseTracker tracker = new NodeLeaseTracker();
  private final ControllerFixture home = new ControllerFixture("home", 1, "east", "west");

  @BeforeEach
  void putGroup() {
    home.execute(
        Command.newBuilder()
            .setSetFailoverGroup(
                FailoverGroup.newBuilder().addAllClusters(List.of("home", "east", "west"))));
  }

  @Test
  void writesWaitForTheFirstLeaseAndFailOnceItHasExpired() {
    ClusterInfo cluster = home.getState().cluster();
    assertThat(tracker.isWriteLeaseLost(cluster, 0)).isFalse();

    tracker.recordStatus(LEASE_OFFER, 0, 8 * SECOND);

    assertThat(tracker.getWriteLeaseRemainingNanos(cluster, 9 * SECOND)).isEqualTo(SECOND / 2);
    assertThat(tracker.isWriteLeaseLost(cluster, 10 * SECOND)).isTrue();
  }

  @Test
  void controllersCountAsLostAfterFiveSecondsOfHeartbeatsWithoutALease() {
    tracker.recordHeartbeatSent(0);
    tracker.recordStatus(ControllerStatus.newBuilder().setStateAgeNanos(0).build(), 0, 0);
    for (long nanos = SECOND; nanos <= 6 * SECOND; nanos += SECOND) {
      tracker.recordHeartbeatSent(nanos);
      assertThat(tracker.hasLostControllers(nanos)).isEqualTo(nanos > 5 * SECOND);
    }

    // After a pause of this process, the controllers have yet to be asked.
    assertThat(tracker.hasLostControllers(20 * SECOND)).isFalse();
    tracker.recordHeartbeatSent(20 * SECOND);
    assertThat(tracker.hasLostControllers(20 * SECOND)).isFalse();
  }

  @Test
  void clusterIsWritableOnlyWithAControllerALeaseAndAShard() {
    assertThat(findObstacle(0)).isEqualTo(WriteObstacle.NO_CONTROLLER);
    tracker.recordStatus(ControllerStatus.getDefaultInstance(), 0, 0);
    assertThat(findObstacle(0)).isEqualTo(WriteObstacle.NO_LEASE);
    tracker.recordStatus(LEASE_OFFER.toBuilder().setNoWritableShard(true).build(), 0, 0);
    assertThat(findObstacle(0)).isEqualTo(WriteObstacle.NO_WRITABLE_SHARD);
    tracker.recordStatus(LEASE_OFFER, 0, 0);
    assertThat(findObstacle(SECOND)).isNull();
    assertThat(findObstacle(4 * SECOND)).isEqualTo(WriteObstacle.NO_CONTROLLER);
  }

  @Test
  void clusterIsWritableUntilTheCatalogLeaseExpires() {
    tracker.recordStatus(LEASE_OFFER.toBuilder().setStateAgeNanos(0).build(), 0, 0);

    assertThat(findObstacle(3 * SECOND + SECOND / 2)).isNull();
    assertThat(findObstacle(4 * SECOND)).isEqualTo(WriteObstacle.NO_CONTROLLER);
  }

  @Test
  void catalogHasNoBoundUntilTheVouchedVersionHasArrived() {
    long version = home.getState().version();
    tracker.recordStatus(
        ControllerStatus.newBuilder().setStateVersion(version).setCatalogAgeNanos(0).build(), 0, 0);
    assertThat(getCatalogStalenessNanos()).isEqualTo(Freshness.UNBOUNDED);

    tracker.recordState(home.getState(), 0);

    assertThat(getCatalogStalenessNanos()).isEqualTo(SECOND);
  }

  @Test
  void unconfirmedCopyFromBeforeAFailoverStaysIncomplete() {
    var cluster = ClusterInfo.newBuilder().setEpoch(2);
    cluster.getLeadershipBuilder().setLineage("lineage").setCompletionId(7);
    ClusterState state =
        ClusterState.EMPTY.apply(
            MetadataDelta.newBuilder().setVersion(1).setCluster(cluster).build());
    tracker.recordState(state, 0);
    IndexInfo index = IndexInfo.newBuilder().setFollow(FollowInfo.getDefaultInstance()).build();
    ReadAdmission admission = ReadAdmission.create(tracker, () -> state, () -> SECOND);

    assertThat(
            admission
                .assessCopy(index, Freshness.UNBOUNDED, true, FreshnessPromise.NONE)
                .incomplete())
        .isTrue();
    assertThat(admission.assessCopy(index, 0, false, FreshnessPromise.NONE).incomplete()).isFalse();
  }

  private WriteObstacle findObstacle(long nowNanos) {
    return WriteObstacle.findObstacle(home.getState(), tracker, nowNanos);
  }

  private long getCatalogStalenessNanos() {
    return ReadAdmission.create(tracker, home::getState, () -> SECOND)
        .assessCatalog(false, FreshnessPromise.NONE)
        .stalenessNanos();
  }
}
