package dev.convoy.protocol.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.Epochs;
import dev.convoy.model.proto.BootPosition;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.LeaderRecord;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.LeaderRecords;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Without a group, no leader answers as complete beside a follower that could be promoted. */
class MembershipWithoutGroupTest {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Map<String, Cluster> clusters = new LinkedHashMap<>();
  private long nowNanos;

  @Test
  void followerThatItsLeaderNeverReachedIsAwaitedAndNeedsNoForce() {
    var home = new Cluster("home");
    Cluster east = startFollower("east");
    east.acceptsRequests = false;
    runSeconds(5);
    assertThat(home.isIncomplete()).isTrue();

    home.acceptsRequests = false;
    east.agent.requestPromotion(false, nowNanos);
    runSeconds(7);

    assertThat(east.getInfo()).matches(Leadership::isLeader);
  }

  @Test
  void exclusionOfAnUnreachableFollowerOutlastsItsRequestsAndBoots() {
    var home = new Cluster("home");
    Cluster east = startFollower("east");
    east.acceptsRequests = false;
    runSeconds(5);

    home.acceptLoss();
    east.boot();
    home.boot();
    runSeconds(10);

    assertThat(home.isIncomplete()).isFalse();
    assertThat(MemberReports.isExcluded(home.getInfo(), "east")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptedLossAwaitsAGrantingFollowerUntilItReportsOrTheCallIsRepeated(boolean repeatsCall) {
    var home = new Cluster("home", "east", "west");
    Cluster east = startFollower("east");
    startFollower("west");
    runSeconds(5);
    clusters.remove("west");
    east.completesHandover = false;
    home.boot();
    runSeconds(20);

    home.acceptLoss();
    runSeconds(20);
    assertThat(home.isIncomplete()).isTrue();
    assertThat(home.getInfo().getLeadership().getExcludedMembersList()).containsExactly("west");

    if (repeatsCall) {
      home.acceptLoss();
    } else {
      east.completesHandover = true;
      runSeconds(2);
    }
    assertThat(home.isIncomplete()).isFalse();
    assertThat(home.getInfo().getLeadership().getLossAccepted()).isTrue();
  }

  @Test
  void lossThatIsAcceptedAtTheStartOfAnEpochAwaitsTheFirstGrants() {
    var home = new Cluster("home", "east");
    Cluster east = startFollower("east");
    runSeconds(5);
    east.acceptsRequests = false;
    home.commit(transaction -> Leadership.promote(transaction, 3, Leadership.Handover.NONE));

    home.acceptLoss();
    assertThat(home.isIncomplete()).isTrue();

    runSeconds(3);
    assertThat(home.isIncomplete()).isFalse();
  }

  @Test
  void darkFollowerWhoseSeedsAreRemovedIsAwaitedUntilItsLossIsAccepted() {
    var home = new Cluster("home", "east");
    startFollower("east");
    runSeconds(5);
    assertThat(home.isIncomplete()).isFalse();

    clusters.remove("east");
    home.fixture.execute(
        Command.newBuilder()
            .setUpdateClusterSettings(
                SettingsChange.newBuilder().addRemoved("cluster.remote.east.seeds")));
    runSeconds(10);
    assertThat(home.isIncomplete()).isTrue();

    home.acceptLoss();
    assertThat(home.isIncomplete()).isFalse();
    assertThat(Members.listGrantors(home.getInfo())).isEmpty();
  }

  @Test
  void promotedFollowerAwaitsAnotherFollowerThatItHasNoSeedsFor() {
    var home = new Cluster("home");
    Cluster east = startFollower("east");
    startFollower("west");
    runSeconds(5);
    assertThat(home.isIncomplete()).isFalse();

    home.acceptsRequests = false;
    east.agent.requestPromotion(false, nowNanos);
    runSeconds(10);
    home.acceptsRequests = true;
    runSeconds(10);

    assertThat(MemberReports.isOutstanding(east.getInfo(), "home")).isFalse();
    assertThat(east.getInfo()).matches(Leadership::isLeader).matches(Completeness::mayLackWrites);
  }

  @Test
  void followerForgetsAMemberWithoutSeedsThatHasLeftTheLeader() {
    var home = new Cluster("home");
    Cluster east = startFollower("east");
    startFollower("west");
    runSeconds(5);
    assertThat(Members.listGrantors(east.getInfo())).contains("west");

    clusters.remove("west");
    home.commit(transaction -> Members.removeMember(transaction, "west"));
    runSeconds(1);

    assertThat(Members.listGrantors(east.getInfo())).containsExactly("home");
  }

  @ParameterizedTest
  @ValueSource(strings = {"follower", "store", "accept_loss"})
  void bootedLeaderAcknowledgesOnlyAboveEveryForgottenIncarnation(String confirmer) {
    var home = new Cluster("home", "east");
    Cluster east = startFollower("east");
    runSeconds(5);
    home.submitRecord(LeaderRecords.createRecord(home.getInfo()));
    long forgotten = home.getInfo().getIncarnation() + (1L << 40);
    east.commit(transaction -> Incarnations.observeIncarnation(transaction, forgotten));
    clusters.remove("east");

    home.boot();
    runSeconds(20);
    assertThat(home.getInfo()).matches(Leadership::isFenced);

    switch (confirmer) {
      case "follower" -> clusters.put("east", east);
      case "store" ->
          home.submitRecord(
              LeaderRecords.createRecord(home.getInfo()).toBuilder()
                  .setIncarnation(forgotten)
                  .build());
      default -> home.acceptLoss();
    }
    runSeconds(2);
    assertThat(Leadership.isFenced(home.getInfo())).isFalse();
    assertThat(home.getInfo().getIncarnation() > forgotten)
        .isEqualTo(!confirmer.equals("accept_loss"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void incarnationsOutlastBootsFromAWaivedWaitUntilAMemberReports(boolean endsWait) {
    var home = new Cluster("home", "east");
    Cluster east = startFollower("east");
    runSeconds(5);
    home.submitRecord(LeaderRecords.createRecord(home.getInfo()));
    clusters.remove("east");
    home.boot();
    if (!endsWait) {
      home.submitRecord(LeaderRecords.createRecord(home.getInfo()));
    }
    home.acceptLoss();
    long incarnation = home.getInfo().getIncarnation();

    for (int count = 0; count < 2; count++) {
      home.boot();
      runSeconds(10);
    }
    assertThat(home.getInfo().getBoot().getIncarnationsList().contains(incarnation))
        .isEqualTo(endsWait);

    clusters.put("east", east);
    runSeconds(5);
    home.commit(transaction -> MemberReports.completeReport(transaction, "east"));
    runSeconds(1);
    home.boot();
    assertThat(home.getInfo().getBoot().getIncarnationsList())
        .containsExactly(home.getInfo().getIncarnation());
  }

  @Test
  void leaderWhoseStoreShowsALaterEpochWaitsForItsFollowersAlsoAfterMarkRestored() {
    var home = new Cluster("home", "east");
    Cluster east = startFollower("east");
    runSeconds(5);
    LeaderRecord record = LeaderRecords.createRecord(home.getInfo());
    home.submitRecord(record);
    clusters.remove("east");
    long forgottenEpoch = Epochs.pack(3, 1);
    east.commit(
        transaction -> Leadership.promote(transaction, forgottenEpoch, Leadership.Handover.NONE));

    home.boot();
    home.submitRecord(record.toBuilder().setEpoch(forgottenEpoch).build());
    home.fixture.execute(
        Command.newBuilder().setCheckBoot(Boots.createRestoreEvidence(home.getInfo().getUuid())));
    runSeconds(20);
    assertThat(home.getInfo()).matches(Leadership::isWaitingAfterBoot);

    clusters.put("east", east);
    runSeconds(2);
    assertFollows(home, east);
  }

  @Test
  void leaderAwaitsAFollowerThatOnlyItsStoreRemembers() {
    var home = new Cluster("home");
    home.boot();

    home.submitRecord(
        LeaderRecords.createRecord(home.getInfo()).toBuilder().addMembers("east").build());
    runSeconds(10);
    assertThat(home.isIncomplete()).isTrue();

    home.acceptLoss();
    assertThat(home.isIncomplete()).isFalse();
  }

  @Test
  void bootedLeaderIsIncompleteUntilItsStoreHasAnsweredOrTheLossIsAccepted() {
    var home = new Cluster("home", "east");
    startFollower("east");
    runSeconds(5);
    home.boot();
    home.submitRecord(LeaderRecords.createRecord(home.getInfo()));
    runSeconds(30);
    assertThat(home.isIncomplete()).isTrue();

    for (BootPosition end : home.getInfo().getBoot().getUncheckedEndsList()) {
      home.fixture.execute(
          Command.newBuilder().setCheckBoot(BootStamp.newBuilder().setStoredPosition(end)));
    }
    runSeconds(2);
    assertThat(home.isIncomplete()).isFalse();

    home.boot();
    runSeconds(30);
    assertThat(home.isIncomplete()).isTrue();
    home.acceptLoss();
    runSeconds(5);
    assertThat(home.isIncomplete()).isFalse();
  }

  @Test
  void bootedLeaderStopsWaitingForItsStoreOnceEveryDataNodeHasNone() {
    var home = new Cluster("home", "east");
    startFollower("east");
    runSeconds(5);
    home.boot();
    home.submitRecord(LeaderRecords.createRecord(home.getInfo()));
    runSeconds(30);
    assertThat(home.isIncomplete()).isTrue();

    home.fixture.update(
        transaction ->
            transaction.getState().nodes().values().stream()
                .map(node -> node.toBuilder().setRestoresFromCopies(true).build())
                .forEach(transaction::putNode));
    runSeconds(2);
    assertThat(home.isIncomplete()).isFalse();
  }

  @Test
  void emptyFormerSuccessorJoinsAnotherClusterOnceItsMembersAreGivenUp() {
    var _ = new Cluster("home", "east");
    var west = new Cluster("west", "east");
    var east = new Cluster("east", "home");
    east.putPattern("home");
    runSeconds(5);
    clusters.remove("home");
    east.commit(transaction -> Leadership.promote(transaction, 2, Leadership.Handover.NONE));
    east.fixture.execute(
        Command.newBuilder()
            .setUpdateClusterSettings(
                SettingsChange.newBuilder().putUpdated("cluster.remote.west.seeds", "west:9300")));
    assertThatThrownBy(() -> east.putPattern("west")).hasMessageContaining("[home] share");

    east.fixture.execute(
        Command.newBuilder()
            .setUpdateClusterSettings(
                SettingsChange.newBuilder().addRemoved("cluster.remote.home.seeds")));
    east.acceptLoss();
    east.putPattern("west");
    runSeconds(20);

    assertFollows(east, west);
  }

  @Test
  void leaderWithAFollowerRefusesToFollow() {
    var home = new Cluster("home", "east", "west");
    startFollower("east");
    runSeconds(5);

    assertThatThrownBy(() -> home.putPattern("east")).hasMessageContaining("[east] share");
    home.fixture.execute(Command.newBuilder().setAutoCreate("orders"));
    assertThatThrownBy(() -> home.putPattern("west")).hasMessageContaining("[east] share");
  }

  @Test
  void emptyLeaderKeepsItsLineageInAGroupThatListsItsFollowerFirst() {
    var home = new Cluster("home", "east", "west");
    startFollower("east");
    runSeconds(5);

    home.setGroup("east", "home", "west");

    assertThat(home.getInfo()).matches(Leadership::isLeader);
  }

  @Test
  void clusterThatLeftAfterAFailoverFollowsAgain() {
    var home = new Cluster("home", "east");
    var east = new Cluster("east", "home");
    east.putPattern("home");
    runSeconds(5);
    home.commit(transaction -> Leadership.promote(transaction, 3, Leadership.Handover.NONE));
    runSeconds(5);
    east.fixture.execute(Command.newBuilder().setDeleteResource(createPattern("home")));
    runSeconds(5);
    assertThat(east.getInfo()).matches(Leadership::isLeader);

    east.putPattern("home");
    runSeconds(5);

    assertFollows(east, home);
    assertThat(home.getInfo().getEpoch()).isEqualTo(3);
  }

  /** Without a delay, the restored cluster has resigned and has yet to begin its next epoch. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void restoredClusterJoinsWithoutLoweringItsEpoch(int delaySeconds) {
    var home = new Cluster("home", "west");
    Cluster west = startRestoredCluster("west", "home");
    runSeconds(delaySeconds);
    long epoch = west.getInfo().getEpoch();

    west.putPattern("home");
    runSeconds(20);

    assertFollows(west, home);
    assertThat(west.getInfo().getEpoch()).isGreaterThanOrEqualTo(epoch);
    assertThat(Leadership.hasResigned(west.getInfo())).isFalse();
  }

  @Test
  void restoredClusterJoinsTheFirstMemberOfItsGroup() {
    var home = new Cluster("home", "east", "west");
    var east = new Cluster("east", "home", "west");
    home.setGroup("home", "east", "west");
    east.setGroup("home", "east", "west");
    Cluster west = startRestoredCluster("west", "home", "east");
    runSeconds(20);

    west.setGroup("home", "east", "west");
    runSeconds(20);

    assertFollows(west, home);
  }

  @Test
  void survivorOfAForcedPromotionKeepsItsLineageWhenTheGroupIsPutAgain() {
    var _ = new Cluster("home", "east", "west");
    var east = new Cluster("east", "home", "west");
    east.putPattern("home");
    runSeconds(5);
    east.commit(transaction -> Leadership.promote(transaction, 2, Leadership.Handover.NONE));

    east.setGroup("west", "east", "home");

    assertThat(east.getInfo()).matches(Leadership::isLeader);
  }

  private static void assertFollows(Cluster follower, Cluster leader) {
    assertThat(follower.getInfo().getLeader()).isEqualTo(leader.getInfo().getName());
    assertThat(follower.getInfo().getEpoch()).isEqualTo(leader.getInfo().getEpoch());
    assertThat(follower.getInfo().getCatalog().getLineage())
        .isEqualTo(leader.getInfo().getCatalog().getLineage());
  }

  private static Resource.Builder createPattern(String leader) {
    return Resource.newBuilder()
        .setKind(Resource.Kind.AUTO_FOLLOW_PATTERN)
        .setName("all")
        .setJson("{\"remote_cluster\":\"%s\",\"leader_index_patterns\":\"*\"}".formatted(leader));
  }

  private Cluster startRestoredCluster(String name, String... remotes) {
    var cluster = new Cluster(name, remotes);
    cluster.boot();
    cluster.fixture.execute(
        Command.newBuilder()
            .setCheckBoot(Boots.createRestoreEvidence(cluster.getInfo().getUuid())));
    return cluster;
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void unfollowedIndexBlocksAPromotionUntilItIsDeletedOrForceIsSet(
      boolean isLeaderReachable, boolean isForced) {
    var home = new Cluster("home", "east");
    Cluster east = startFollowerOfOrders(home);
    east.unfollowOrders();
    home.acceptsRequests = isLeaderReachable;

    east.agent.requestPromotion(false, nowNanos);
    runSeconds(1);

    assertThat(east.agent.getPromotionFailure())
        .isEqualTo(ManualPromotion.Failure.UNFOLLOWED_INDEX);
    assertThat(home.getInfo())
        .matches(Leadership::isLeader)
        .matches(info -> !Leadership.isHandingOver(info));

    home.acceptsRequests = false;
    if (!isForced) {
      east.fixture.deleteIndex("orders");
    }
    east.agent.requestPromotion(isForced, nowNanos);
    runSeconds(12);

    assertThat(east.getInfo()).matches(Leadership::isLeader);
  }

  @Test
  void unfollowDuringAPromotionMakesItFail() {
    var home = new Cluster("home", "east");
    Cluster east = startFollowerOfOrders(home);
    home.acceptsRequests = false;
    east.agent.requestPromotion(false, nowNanos);
    runSeconds(2);
    assertThat(east.agent.isPromoting()).isTrue();

    east.unfollowOrders();
    runSeconds(12);

    assertThat(east.agent.getPromotionFailure())
        .isEqualTo(ManualPromotion.Failure.UNFOLLOWED_INDEX);
    assertThat(east.getInfo().getLeader()).isEqualTo("home");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderResumesOnceTheCandidateOfItsExpiredVoteAnswers(boolean restartsController) {
    var home = new Cluster("home", "east");
    Cluster east = startFollower("east");
    runSeconds(5);
    east.agent.requestPromotion(true, nowNanos);
    while (!Leadership.hasResigned(home.getInfo())) {
      runStep();
    }
    east.restartController();
    if (restartsController) {
      home.restartController();
    }

    east.acceptsRequests = false;
    runSeconds(60);
    assertThat(home.getInfo()).matches(Leadership::hasResigned);

    east.acceptsRequests = true;
    runSeconds(5);
    assertThat(home.getInfo()).matches(info -> !Leadership.isHandingOver(info));
    assertFollows(east, home);
  }

  @Test
  void groupDoesNotHideAMemberThatWasPromotedBeforeIt() {
    var home = new Cluster("home", "east", "west");
    var east = new Cluster("east", "home", "west");
    east.commit(transaction -> Following.join(transaction, "home"));
    Cluster west = startFollower("west");
    runSeconds(5);
    assertThat(home.isIncomplete()).isFalse();
    west.acceptsRequests = false;
    west.sendsRequests = false;
    west.agent.requestPromotion(false, nowNanos);
    runSeconds(12);
    assertThat(west.getInfo()).matches(Leadership::isLeader);

    home.setGroup("home", "east", "west");
    east.setGroup("home", "east", "west");
    for (int second = 0; second < 20; second++) {
      runSeconds(1);
      assertThat(home.isIncomplete()).isTrue();
    }

    home.acceptLoss();
    runSeconds(5);
    assertThat(home.isIncomplete()).isFalse();
  }

  @Test
  void majorityDoesNotVouchForAMemberThatLacksTheGroup() {
    var home = new Cluster("home", "east", "west");
    var east = new Cluster("east", "home", "west");
    east.commit(transaction -> Following.join(transaction, "home"));
    Cluster west = startFollower("west");
    runSeconds(5);
    home.setGroup("home", "east", "west");
    east.setGroup("home", "east", "west");
    for (int second = 0; second < 20; second++) {
      runSeconds(1);
      assertThat(home.isIncomplete()).isFalse();
    }

    west.acceptsRequests = false;
    west.sendsRequests = false;
    west.agent.requestPromotion(false, nowNanos);
    runSeconds(17);
    assertThat(west.getInfo()).matches(Leadership::isLeader);
    assertThat(home.isIncomplete()).isTrue();

    home.acceptLoss();
    runSeconds(5);
    assertThat(home.isIncomplete()).isFalse();
  }

  private Cluster startFollowerOfOrders(Cluster home) {
    Cluster east = startFollower("east");
    runSeconds(5);
    home.fixture.create("orders");
    east.fixture.follow(home.fixture, "orders");
    return east;
  }

  private Cluster startFollower(String name) {
    var follower = new Cluster(name, "home");
    follower.commit(transaction -> Following.join(transaction, "home"));
    return follower;
  }

  private void runSeconds(int seconds) {
    for (long end = nowNanos + TimeUnit.SECONDS.toNanos(seconds); nowNanos < end; ) {
      runStep();
    }
  }

  private void runStep() {
    nowNanos += STEP_NANOS;
    clusters.values().forEach(Cluster::tick);
  }

  /** A cluster without shard copies, on a network without delay. */
  private final class Cluster {
    final ControllerFixture fixture;
    FailoverAgent agent;
    boolean acceptsRequests = true;
    boolean sendsRequests = true;
    boolean completesHandover = true;

    Cluster(String name, String... remotes) {
      fixture = new ControllerFixture(name, 1, remotes);
      restartController();
      commit(transaction -> Boots.beginBoot(transaction, true));
      clusters.put(name, this);
    }

    ClusterInfo getInfo() {
      return fixture.getState().cluster();
    }

    boolean isIncomplete() {
      return Completeness.mayLackWrites(getInfo());
    }

    void restartController() {
      agent =
          fixture
              .getController()
              .compute(0, transaction -> new FailoverAgent(transaction, false, nowNanos));
    }

    void boot() {
      agent =
          fixture
              .getController()
              .compute(0, transaction -> new FailoverAgent(transaction, true, nowNanos));
    }

    void submitRecord(LeaderRecord record) {
      BootStamp stamp = Boots.createStamp(getInfo().getUuid(), getInfo().getBoot());
      fixture.execute(Command.newBuilder().setCheckBoot(stamp.toBuilder().setLeaderRecord(record)));
    }

    void putPattern(String leader) {
      fixture.execute(Command.newBuilder().setPutResource(createPattern(leader)));
    }

    void setGroup(String... members) {
      fixture.execute(
          Command.newBuilder()
              .setSetFailoverGroup(FailoverGroup.newBuilder().addAllClusters(List.of(members))));
    }

    void unfollowOrders() {
      fixture.execute(
          Command.newBuilder()
              .setUnfollow(
                  Unfollow.newBuilder().addIndexUuids(fixture.getIndex("orders").getUuid())));
    }

    void acceptLoss() {
      fixture.execute(Command.newBuilder().setAcceptLoss(true));
      runSeconds(1);
    }

    void commit(Consumer<Transaction> change) {
      fixture.getController().update(0, change);
    }

    void tick() {
      fixture
          .getController()
          .compute(0, transaction -> agent.tick(transaction, nowNanos, () -> false))
          .forEach(this::sendRequest);
    }

    private void sendRequest(PeerRequest request) {
      Cluster target = clusters.get(request.cluster());
      if (target == null || !target.acceptsRequests || !sendsRequests) {
        commit(transaction -> agent.handleResponse(transaction, request, null, nowNanos));
        return;
      }
      FailoverMessage message =
          request.message().toBuilder().addControllerAddresses("controller:9300").build();
      FailoverMessage response =
          target
              .fixture
              .getController()
              .compute(
                  0,
                  transaction ->
                      target.agent.handleRequest(transaction, message, nowNanos, nowNanos));
      commit(transaction -> agent.handleResponse(transaction, request, response, nowNanos));
      if (Leadership.isLeader(getInfo())) {
        commit(transaction -> MemberReports.onChangesMerged(transaction, target.getInfo()));
        if (target.completesHandover) {
          commit(transaction -> MemberReports.onCatalogMerged(transaction, target.getInfo()));
        }
      } else if (Leadership.isLeader(target.getInfo())) {
        commit(transaction -> Completeness.copyFromLeader(transaction, target.getInfo()));
      }
    }
  }
}
