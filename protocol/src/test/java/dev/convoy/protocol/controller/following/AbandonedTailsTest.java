package dev.convoy.protocol.controller.following;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.AbandonedBranches;
import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.merge.TailSources;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbandonedTailsTest {
  private final ControllerFixture home = new ControllerFixture("home", 1, "east");
  private final ControllerFixture east = new ControllerFixture("east", 1, "home");
  private final ControllerFixture partner = new ControllerFixture("partner", 1, "home", "east");

  @ParameterizedTest
  @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
  void onlyALimitedFollowerDiscardsAnEpochWhoseLossBothClustersHaveAccepted(
      boolean hasLimitedScope, boolean acceptsLoss, boolean isDiscarded) {
    home.update(Completeness::trackLineage);
    home.execute(Command.newBuilder().setAutoCreate("shared"));
    east.follow(home, "*");
    home.execute(Command.newBuilder().setAutoCreate("lost"));
    partner.follow(home, "*");
    east.promote(Epochs.pack(2, 1));
    if (acceptsLoss) {
      east.update(TailSources::acceptLoss);
    }
    east.update(Completeness::markComplete);
    partner.enterEpochOf(east);
    MetadataDelta.Builder snapshot = east.exportCatalog(0, "partner").toBuilder();
    snapshot
        .getClusterBuilder()
        .getCatalogBuilder()
        .setPartial(true)
        .setHasLimitedScope(hasLimitedScope);

    partner.update(transaction -> CatalogMirror.apply(transaction, snapshot.build()));

    assertThat(AbandonedTails.listEpochs(partner.getState().cluster())).isEmpty();
    assertThat(partner.getState().indicesByName()).containsKey("lost");
    assertThat(AbandonedTails.listKeptIndices(partner.getState())).hasSize(isDiscarded ? 1 : 0);

    if (isDiscarded) {
      partner.update(TailSources::acceptLoss);
    } else {
      assertThatThrownBy(() -> partner.update(TailSources::acceptLoss))
          .hasMessageContaining("read-only in follower");
    }

    assertThat(AbandonedTails.listKeptIndices(partner.getState())).isEmpty();
    assertThat(AbandonedTails.listEpochs(partner.getState().cluster()).contains(Epochs.FIRST))
        .isEqualTo(isDiscarded);
    assertThat(partner.getState().indicesByName()).containsKey("shared");
    assertThat(partner.getState().indicesByName().containsKey("lost")).isEqualTo(!isDiscarded);
  }

  @Test
  void limitedFollowerKeepsWhatItsRestoredLeaderHasForgotten() {
    home.update(Completeness::trackLineage);
    home.create("shared");
    ClusterState backup = home.getState();
    home.create("forgotten");
    partner.follow(home, "*");
    home.restoreState(backup);
    home.update(Completeness::markComplete);

    mirrorLimitedSnapshot(home);
    mirrorLimitedSnapshot(home);

    assertThat(AbandonedTails.listKeptIndices(partner.getState()))
        .map(IndexInfo::getName)
        .containsExactly("forgotten");
    partner.update(TailSources::acceptLoss);
    assertThat(partner.getState().indicesByName()).containsOnlyKeys("shared");

    var lostBranch = new Branch(Epochs.FIRST, backup.cluster().getIncarnation());
    assertThat(AbandonedTails.getBranches(partner.getState().cluster()).contains(lostBranch))
        .isTrue();
    home.update(transaction -> Incarnations.beginAbove(transaction, 0));
    mirrorLimitedSnapshot(home);
    assertThat(AbandonedTails.getBranches(partner.getState().cluster()))
        .isEqualTo(AbandonedBranches.NONE);
  }

  @Test
  void restoredLeaderCountsOnlyForARestrictedFollowerInTheSameEpoch() {
    home.update(Completeness::trackLineage);
    partner.follow(home, "*");
    east.follow(home, "*");
    mirrorLimitedSnapshot(home);
    partner.update(
        transaction ->
            transaction.updateCluster(
                cluster -> cluster.getCatalogBuilder().setRestoredLeader("home")));
    ClusterState reported = partner.getState();
    assertThat(AbandonedTails.getRestoredLeader(reported.cluster())).isEqualTo("home");

    partner.promote(Epochs.pack(2, 1));
    assertThat(AbandonedTails.getRestoredLeader(partner.getState().cluster())).isEmpty();

    partner.restoreState(reported);
    east.promote(Epochs.pack(2, 1));
    partner.enterEpochOf(east);
    assertThat(AbandonedTails.getRestoredLeader(partner.getState().cluster())).isEmpty();
  }

  @Test
  void consentDoesNotCoverARestoreToALowerIncarnation() {
    home.update(Completeness::trackLineage);
    home.create("shared");
    ClusterState backup = home.getState();
    // This incarnation is an hour ahead of the clock with which the leader is restored.
    long laterIncarnation = backup.cluster().getIncarnation() + (3_600L << 20);
    home.update(transaction -> Incarnations.beginAbove(transaction, laterIncarnation));
    partner.follow(home, "*");
    mirrorLimitedSnapshot(home);
    partner.update(TailSources::acceptLoss);
    assertThat(AbandonedTails.getBranches(partner.getState().cluster()))
        .isNotEqualTo(AbandonedBranches.NONE);

    home.restoreState(backup);
    home.update(Completeness::markComplete);
    mirrorLimitedSnapshot(home);

    assertThat(AbandonedTails.getBranches(partner.getState().cluster()))
        .isEqualTo(AbandonedBranches.NONE);
  }

  private void mirrorLimitedSnapshot(ControllerFixture leader) {
    MetadataDelta.Builder snapshot = leader.exportCatalog(0, "partner").toBuilder().clearChanges();
    snapshot
        .getClusterBuilder()
        .getCatalogBuilder()
        .setPartial(true)
        .setHasLimitedScope(true)
        .setIsWholeInScope(true);
    partner.update(transaction -> CatalogMirror.apply(transaction, snapshot.build()));
  }
}
