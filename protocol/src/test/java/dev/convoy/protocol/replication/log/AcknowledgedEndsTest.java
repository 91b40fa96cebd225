package dev.convoy.protocol.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RepairShards;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.leadership.Boots;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcknowledgedEndsTest {
  private static final String INDEX = "parcels";

  private final ControllerFixture home = new ControllerFixture("home", 3, "east");

  @BeforeEach
  void sampleFirstTerm() {
    home.create(INDEX);
    home.recordSamples(List.of(home.createSample(INDEX, 200)));
  }

  @Test
  void laterTermsInheritTheEndAcrossAChangeOfTheRaftLeader() {
    home.startTerm(INDEX);
    home.restartController();
    home.startTerm(INDEX);
    assertThat(getRequiredEnd(home)).isEqualTo(200);
  }

  @Test
  void lateSampleDoesNotUndoAnAcceptedLoss() {
    home.startTerm(INDEX);
    ShardSample lateSample = home.createSample(INDEX, 300);
    home.execute(
        Command.newBuilder()
            .setRepairShards(
                RepairShards.newBuilder()
                    .addKeys(home.getShard(INDEX).getKey())
                    .setAcceptDataLoss(true)));
    home.report(home.getShard(INDEX), ShardReport.newBuilder().setRepairFinished(true));
    home.recordSamples(List.of(lateSample));
    home.startTerm(INDEX);
    assertThat(getRequiredEnd(home)).isZero();

    home.recordSamples(List.of(home.createSample(INDEX, 100)));
    home.startTerm(INDEX);
    assertThat(getRequiredEnd(home)).isEqualTo(100);
  }

  @Test
  void restoreOfTheClusterVoidsTheEnd() {
    home.startTerm(INDEX);
    home.update(Boots::markRestored);
    assertThat(getRequiredEnd(home)).isZero();
  }

  @Test
  void sampleOfADeletedPlacementIsIgnored() {
    ShardSample.Builder sample = home.createSample(INDEX, 200).toBuilder();
    sample
        .getAcknowledgedEndBuilder()
        .setCreatedVersion(home.getShard(INDEX).getCreatedVersion() - 1);
    home.recordSamples(List.of(sample.build()));
    home.startTerm(INDEX);
    assertThat(getRequiredEnd(home)).isZero();
  }

  @Test
  void followerGetsNoEndAtItsPromotion() {
    var east = new ControllerFixture("east", 3, "home");
    east.follow(home, "*");
    east.recordSamples(List.of(east.createSample(INDEX, 200)));
    east.promote(2);
    assertThat(east.getIndex(INDEX).hasFollow()).isFalse();
    assertThat(getRequiredEnd(east)).isZero();
  }

  @Test
  void placementHasNoEndBelowItsFeatureLevel() {
    home.update(
        transaction ->
            transaction.updateCluster(
                cluster -> cluster.setFeatureLevel(FeatureLevel.CAPABILITIES.getNumber())));
    home.startTerm(INDEX);
    assertThat(home.getShard(INDEX).hasAcknowledgedEnd()).isFalse();
  }

  private static long getRequiredEnd(ControllerFixture cluster) {
    return AcknowledgedEnds.getRequiredEnd(cluster.getState(), cluster.getShard(INDEX));
  }
}
