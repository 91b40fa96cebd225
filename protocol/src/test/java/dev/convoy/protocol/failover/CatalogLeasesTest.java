package dev.convoy.protocol.failover;

import static dev.convoy.protocol.failover.CatalogLeases.DURATION_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.PutMapping;
import dev.convoy.model.proto.RepairShards;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.replication.CopyStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CatalogLeasesTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final long HOLDER_ID = 7;
  private static final long OTHER_HOLDER_ID = 8;

  private final NodeLeaseTracker tracker = new NodeLeaseTracker();
  private final List<Long> acknowledgedVersions = new ArrayList<>();
  private CatalogLeases leases = new CatalogLeases(0, 0);
  private long leaderVersion = 1;

  @Test
  void changeWaitsUntilEveryHolderHasAppliedIt() {
    sendHeartbeat(HOLDER_ID, 1, 0);
    sendHeartbeat(OTHER_HOLDER_ID, 1, 0);
    commitChange(SECOND);

    leases.recordAppliedVersion(HOLDER_ID, 2, SECOND);
    assertThat(acknowledgedVersions).isEmpty();
    leases.recordAppliedVersion(OTHER_HOLDER_ID, 2, SECOND);
    assertThat(acknowledgedVersions).containsExactly(2L);
  }

  @Test
  void isolatedNodeLosesItsLeaseBeforeAChangeIsAcknowledged() {
    tracker.recordState(createState(1), 0);
    tracker.recordStatus(sendHeartbeat(HOLDER_ID, 1, 0), 0, SECOND);
    assertThat(tracker.hasWriteLease(() -> createState(1), SECOND)).isTrue();
    commitChange(SECOND);

    sendHeartbeat(OTHER_HOLDER_ID, 2, DURATION_NANOS - 1);
    assertThat(acknowledgedVersions).isEmpty();
    assertThat(tracker.hasWriteLease(() -> createState(1), DURATION_NANOS - 1)).isFalse();
    sendHeartbeat(OTHER_HOLDER_ID, 2, DURATION_NANOS);
    assertThat(acknowledgedVersions).containsExactly(2L);
  }

  @Test
  void heartbeatsOfANodeThatAppliesNothingRenewNoLease() {
    tracker.recordState(createState(1), 0);
    tracker.recordStatus(sendHeartbeat(HOLDER_ID, 1, 0), 0, 0);
    commitChange(0);

    for (long nowNanos = 0; nowNanos <= DURATION_NANOS; nowNanos += SECOND) {
      tracker.recordStatus(sendHeartbeat(HOLDER_ID, 1, nowNanos), nowNanos, nowNanos);
    }

    assertThat(acknowledgedVersions).containsExactly(2L);
    assertThat(tracker.hasCatalogLease(DURATION_NANOS)).isFalse();
    tracker.recordState(createState(2), DURATION_NANOS);
    assertThat(tracker.hasCatalogLease(DURATION_NANOS)).isTrue();
  }

  @Test
  void newRaftLeaderWaitsForTheLeasesOfItsPredecessor() {
    leases = new CatalogLeases(1, 0);
    commitChange(0);

    sendHeartbeat(HOLDER_ID, 2, DURATION_NANOS - 1);
    assertThat(acknowledgedVersions).isEmpty();
    sendHeartbeat(HOLDER_ID, 2, DURATION_NANOS);
    assertThat(acknowledgedVersions).containsExactly(2L);
  }

  @Test
  void leaseDatesFromTheConfirmationOfRaftLeadership() {
    tracker.recordState(createState(1), 0);
    long nowNanos = DURATION_NANOS;
    for (long confirmedAtNanos : List.of(CopyStatus.NEVER, 0L)) {
      tracker.recordStatus(
          sendHeartbeat(HOLDER_ID, 1, confirmedAtNanos, nowNanos), nowNanos, nowNanos);
      assertThat(tracker.hasCatalogLease(nowNanos)).isFalse();
    }
  }

  @Test
  void answerOfARaftLeaderThatGrantsNoLeaseCountsAsOneThatExpires() {
    ControllerStatus oldRelease = ControllerStatus.newBuilder().setRaftTerm(1).build();
    assertThat(tracker.hasCatalogLease(0)).isFalse();
    tracker.recordStatus(oldRelease, 0, 0);
    assertThat(tracker.hasCatalogLease(DURATION_NANOS / 2)).isTrue();
    assertThat(tracker.hasCatalogLease(DURATION_NANOS)).isFalse();

    tracker.recordStatus(sendHeartbeat(HOLDER_ID, 1, 0).toBuilder().setRaftTerm(2).build(), 0, 0);
    tracker.recordStatus(oldRelease, 0, 0);

    assertThat(tracker.hasCatalogLease(10 * DURATION_NANOS)).isFalse();
  }

  @Test
  void firstUpgradedRaftLeaderStopsNoWrite() {
    tracker.recordState(createState(1, 2), 0);
    tracker.recordStatus(ControllerStatus.getDefaultInstance(), 0, 0);

    tracker.recordStatus(sendHeartbeat(HOLDER_ID, 1, 0), 0, 0);

    assertThat(tracker.hasWriteLease(() -> createState(1, 2), 0)).isTrue();
  }

  @Test
  void nodeOfAnOlderReleaseDelaysNoChange() {
    sendHeartbeat(0, 0, 0);
    commitChange(0);
    assertThat(acknowledgedVersions).containsExactly(2L);
  }

  @Test
  void repairWaitsUntilTheLeaseOfARemovedNodeHasExpired() {
    Command repair =
        Command.newBuilder().setRepairShards(RepairShards.getDefaultInstance()).build();
    sendHeartbeat(HOLDER_ID, 1, 0);
    leases.recordCommand(Command.newBuilder().setRemoveNode("home-3").build(), 2);
    commitChange(2 * SECOND);

    assertThatThrownBy(() -> leases.checkCommand(repair, 3 * SECOND)).hasMessageContaining("lease");
    sendHeartbeat(OTHER_HOLDER_ID, 2, DURATION_NANOS);
    leases.checkCommand(repair, DURATION_NANOS);
  }

  @Test
  void commandsOfWritesWaitForNoLease() {
    assertThat(List.of(true, false))
        .map(
            isDynamic ->
                CatalogLeases.isUserChange(
                    Command.newBuilder()
                        .setPutMapping(PutMapping.newBuilder().setDynamic(isDynamic))
                        .build()))
        .containsExactly(false, true);
    assertThat(CatalogLeases.isUserChange(Command.newBuilder().setAutoCreate("a").build()))
        .isFalse();
  }

  @Test
  void promotedClusterTakesNoWriteUntilEveryHolderKnowsItsEpoch() {
    ClusterState promoted = createState(2, 2);
    sendHeartbeat(OTHER_HOLDER_ID, 1, 0);
    leaderVersion = 2;
    tracker.recordState(promoted, 0);
    Runnable renewLease =
        () ->
            tracker.recordStatus(
                sendHeartbeat(HOLDER_ID, 2, 0).toBuilder()
                    .setAnnouncedEpoch(leases.getAnnouncedEpoch(promoted, 0))
                    .build(),
                0,
                0);

    renewLease.run();
    assertThat(tracker.hasWriteLease(() -> promoted, 0)).isFalse();

    leases.recordAppliedVersion(OTHER_HOLDER_ID, 2, 0);
    renewLease.run();
    assertThat(tracker.hasWriteLease(() -> promoted, 0)).isTrue();
  }

  @Test
  void suspensionVoidsLeasesAndFreshnessFromBeforeIt() {
    tracker.recordState(createState(1), 0);
    ControllerStatus status =
        sendHeartbeat(HOLDER_ID, 1, 0).toBuilder().setCatalogAgeNanos(0).build();
    tracker.recordStatus(status, 0, 0);

    tracker.recordResumption(10);
    tracker.recordStatus(status, 9, 11);
    assertThat(tracker.hasCatalogLease(11)).isFalse();
    assertThat(tracker.getCatalogFreshAtNanos()).isEqualTo(CopyStatus.NEVER);

    tracker.recordStatus(status, 12, 12);
    assertThat(tracker.hasCatalogLease(12)).isTrue();
    assertThat(List.of(2L, 3L))
        .map(
            ageNanos ->
                admitRead(12)
                    .assessCopy(
                        IndexInfo.getDefaultInstance(), ageNanos, false, FreshnessPromise.NONE)
                    .stalenessNanos())
        .containsExactly(2L, Freshness.UNBOUNDED);
  }

  @Test
  void copyAnswersNoReadFromItsNodesDeathUntilItHasCaughtUp() {
    NodeInfo.Builder node = NodeInfo.newBuilder().setAlive(true);
    tracker.recordOwnNode(node.build(), 0);
    tracker.recordState(createState(1), 0);
    assertThat(admitRead(0).mayLackRefreshedWrites(0)).isTrue();
    tracker.recordStatus(sendHeartbeat(HOLDER_ID, 1, 0), 0, 0);
    assertThat(admitRead(0).mayLackRefreshedWrites(Freshness.UNBOUNDED)).isFalse();

    tracker.recordOwnNode(node.setAlive(false).build(), SECOND);
    assertThat(admitRead(SECOND).mayLackRefreshedWrites(0)).isTrue();

    tracker.recordOwnNode(node.setAlive(true).setRevivalCount(1).build(), 2 * SECOND);
    assertThat(admitRead(3 * SECOND).mayLackRefreshedWrites(SECOND + 1)).isTrue();
    assertThat(admitRead(3 * SECOND).mayLackRefreshedWrites(SECOND)).isFalse();
  }

  private ReadAdmission admitRead(long nowNanos) {
    return ReadAdmission.create(tracker, () -> createState(1), () -> nowNanos);
  }

  private void commitChange(long nowNanos) {
    long version = ++leaderVersion;
    leases.waitUntilApplied(version, nowNanos, () -> acknowledgedVersions.add(version));
  }

  private ControllerStatus sendHeartbeat(long holderId, long version, long nowNanos) {
    return sendHeartbeat(holderId, version, nowNanos, nowNanos);
  }

  private ControllerStatus sendHeartbeat(
      long holderId, long version, long confirmedAtNanos, long nowNanos) {
    return leases
        .grantLease(
            ControllerHeartbeat.newBuilder()
                .setLeaseHolderId(holderId)
                .setStateVersion(version)
                .build(),
            confirmedAtNanos,
            nowNanos,
            () -> ControllerStatus.newBuilder().setStateVersion(leaderVersion))
        .build();
  }

  private static ClusterState createState(long version) {
    return createState(version, 1);
  }

  private static ClusterState createState(long version, long epoch) {
    return ClusterState.EMPTY.apply(
        MetadataDelta.newBuilder()
            .setVersion(version)
            .setCluster(ClusterInfo.newBuilder().setName("home").setLeader("home").setEpoch(epoch))
            .build());
  }
}
