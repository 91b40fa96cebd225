package dev.convoy.protocol.controller.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.read.MinCheckpoint;
import dev.convoy.protocol.read.RemovalWatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** West succeeds east without having mirrored the catalog in which east awaited a tail. */
class TailSourcesTest {
  private static final String INDEX = ".ds-events-0-000001";

  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");

  @BeforeEach
  void promoteTwice() {
    home.putStreamTemplate("{}");
    home.createStreams(1);
    east.follow(home, "*");
    west.follow(home, "*");
    east.promote(2);
    west.promote(3);
    assertThat(isCheckScheduled()).isFalse();
  }

  @Test
  void reportOfAFormerLeaderHandsOverItsPendingRemovals() {
    west.adopt(east);

    assertThat(isCheckScheduled()).isTrue();
  }

  @Test
  void memberThatMirrorsThisLeaderHandsOverNoRemovals() {
    west.adopt(home);
    home.mirror(west);
    assertThat(home.getIndex(INDEX).getMayHaveDuplicates()).isTrue();

    west.update(transaction -> MemberReports.requestReport(transaction, "home"));
    west.adopt(home);

    assertThat(isCheckScheduled()).isFalse();
  }

  @Test
  void acceptedLossSchedulesACheckThatDelaysNoRead() {
    west.execute(Command.newBuilder().setAcceptLoss(true));

    assertThat(isCheckScheduled()).isTrue();
    assertThat(west.getIndex(INDEX).getIncomplete()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void proofRepeatsTheCheckOnlyAfterAnAcceptedLoss(boolean isLossAccepted) {
    EpochRecord.Builder epoch =
        EpochRecord.newBuilder()
            .setEpoch(1)
            .setLeader("home")
            .setOutcome(
                isLossAccepted ? EpochRecord.Outcome.LOSS_ACCEPTED : EpochRecord.Outcome.UNPROVEN);
    west.update(
        transaction ->
            transaction.updateCluster(
                cluster -> cluster.getLeadershipBuilder().clearEpochs().addEpochs(epoch)));
    assertThat(isCheckScheduled()).isFalse();

    west.update(transaction -> MemberReports.completeReport(transaction, "home"));

    assertThat(isCheckScheduled()).isEqualTo(isLossAccepted);
  }

  @Test
  void delayedReportOfAnEarlierCheckDoesNotEndALaterOne() {
    west.adopt(east);
    long earlierRound = getRound();
    west.execute(Command.newBuilder().setAcceptLoss(true));

    reportCheck(earlierRound);
    assertThat(isCheckScheduled()).isTrue();
    reportCheck(getRound());
    assertThat(isCheckScheduled()).isFalse();
  }

  @Test
  void promotionMarksOnlyLocalIndicesAsCreatedOutsideTheCatalog() {
    var north = new ControllerFixture("north", 3, "home");
    north.follow(home, "events-*");
    north.create("local");

    north.promote(4);

    assertThat(north.getIndex("local").getCreatedOutsideCatalog()).isTrue();
    assertThat(north.getIndex(INDEX).getCreatedOutsideCatalog()).isFalse();
  }

  @Test
  void tokenOfAnUnmergedDeleteWaitsFromTheImportToTheRemoval() {
    west.adopt(home);
    west.adopt(east);
    reportCheck(getRound());
    assertThat(isTokenDelayed(true)).isFalse();

    var start = RemoteShard.newBuilder().setCluster("home").setRecoveryStart(0);
    west.report(west.getShard(INDEX), createHomeReport().setTailRecoveryStarted(start));
    assertThat(isTokenDelayed(true)).isTrue();
    assertThat(isTokenDelayed(false)).isFalse();

    west.update(
        transaction -> TailSources.inheritDuplicateCheck(transaction, east.getIndex(INDEX)));
    reportCheck(getRound());
    assertThat(isTokenDelayed(true)).as("after a check that overlaps the import").isTrue();

    west.report(west.getShard(INDEX), createHomeReport().setTailRecovered("home"));
    assertThat(isTokenDelayed(true)).isTrue();
    reportCheck(getRound());
    assertThat(isTokenDelayed(true)).isFalse();
  }

  @Test
  void fenceOfARemovalChangesTheWatchOfAReadInEveryRegion() {
    west.adopt(home);
    home.mirror(west);
    RemovalWatch onLeader = createWatch(west.getState(), true);
    RemovalWatch onFollower = createWatch(home.getState(), true);

    west.execute(Command.newBuilder().setFenceCreates("events-0"));
    home.mirror(west);

    assertThat(createWatch(west.getState(), true)).isNotEqualTo(onLeader);
    assertThat(createWatch(home.getState(), true)).isNotEqualTo(onFollower);
  }

  private ShardReport.Builder createHomeReport() {
    return ShardReport.newBuilder()
        .setReportRound(MemberReports.getRound(west.getState().cluster(), "home"));
  }

  private boolean isTokenDelayed(boolean hasUnmergedDeletes) {
    return createWatch(west.getState(), hasUnmergedDeletes).isRemovalPending();
  }

  private RemovalWatch createWatch(ClusterState state, boolean hasUnmergedDeletes) {
    var token = new CheckpointToken.Builder(state.cluster().getEpoch());
    token.addShard(
        ShardId.fromKey(west.getShard(INDEX).getKey()), Branch.of(state.cluster(), 0), 1);
    if (hasUnmergedDeletes) {
      token.markUnmergedDeletes();
    }
    var checkpoint = new MinCheckpoint(CheckpointToken.parse(token.build().toString()));
    return RemovalWatch.create(state, checkpoint);
  }

  private long getRound() {
    return TailSources.getRound(west.getState().cluster(), west.getShard(INDEX), "west");
  }

  private void reportCheck(long round) {
    west.report(
        west.getShard(INDEX),
        ShardReport.newBuilder().setTailRecovered("west").setReportRound(round));
  }

  private boolean isCheckScheduled() {
    return TailSources.findSource(west.getShard(INDEX), "west") >= 0;
  }
}
