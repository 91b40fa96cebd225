package dev.convoy.protocol.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.LeadershipInfo;
import dev.convoy.model.proto.Member;
import dev.convoy.model.proto.MetadataDelta;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradesTest {
  private static final int LEVEL = 2;

  private final Upgrades upgrades = new Upgrades(0);
  private final MetadataDelta.Builder state = MetadataDelta.newBuilder();
  private long nowNanos = Upgrades.ANNOUNCEMENT_TIMEOUT_NANOS;

  @Test
  void newRaftLeaderFirstListensForFollowers() {
    assertThat(listBlockers()).isEmpty();
    nowNanos--;
    assertThat(listBlockers()).hasSize(1);
  }

  @Test
  void deadNodeOfTheFirstReleaseBlocksItsClusterAndTheLeader() {
    state.addNodesBuilder().setName("old");
    state.addNodesBuilder().setName("new").setAlive(true).setSupportedFeatureLevel(LEVEL);
    assertThat(listBlockers()).containsExactly("node [old]");
    assertThat(
            Upgrades.describeReader(
                    ClusterState.EMPTY.apply(state.build()), CatalogRequest.newBuilder())
                .getSupportedFeatureLevel())
        .isEqualTo(1);
  }

  @Test
  void groupMemberBlocksUnlessItHasRecentlyAnnouncedTheLevel() {
    state
        .getClusterBuilder()
        .setName("home")
        .getFailoverBuilder()
        .addAllGroup(List.of("home", "east", "west"));
    announceLevel("east", LEVEL);
    assertThat(listBlockers()).containsExactly("cluster [west]");
    nowNanos += Upgrades.ANNOUNCEMENT_TIMEOUT_NANOS + 1;
    announceLevel("west", LEVEL);
    assertThat(listBlockers()).containsExactly("cluster [east]");
    announceLevel("east", LEVEL);
    assertThat(listBlockers()).isEmpty();
  }

  @Test
  void followerOutsideAGroupBlocksWhileItIsDownOrOld() {
    state.addShardsBuilder().addLeasesBuilder().setClusterUuid("partner-uuid");
    assertThat(listBlockers()).singleElement().asString().contains("partner-uuid");
    announceLevel("partner", 1);
    assertThat(listBlockers()).containsExactly("cluster [partner]");
    announceLevel("partner", LEVEL);
    assertThat(listBlockers()).isEmpty();
  }

  @Test
  void formerLeaderAndItsFollowerBlockUntilTheyAnnounceTheLevel() {
    recordPromotion();
    assertThat(listBlockers()).containsExactly("cluster [home]", "cluster [west]");
    announceLevel("home", LEVEL);
    announceLevel("west", LEVEL);
    assertThat(listBlockers()).isEmpty();
  }

  @Test
  void acceptedLossEndsTheWaitForMembers() {
    recordPromotion();
    LeadershipInfo.Builder leadership = state.getClusterBuilder().getLeadershipBuilder();
    leadership.setLossAccepted(true).addExcludedMembers("west");
    leadership.getEpochsBuilder(0).setOutcome(EpochRecord.Outcome.LOSS_ACCEPTED);
    assertThat(listBlockers()).isEmpty();
  }

  @Test
  void listsTheIndicesFromBeforeLevel3() {
    state.addIndicesBuilder().setUuid(1).setName("old");
    state.addIndicesBuilder().setUuid(2).setName("new").setUsesLocalIncarnations(true);
    assertThat(Upgrades.listLegacyIndices(ClusterState.EMPTY.apply(state.build())))
        .containsExactly("old");
  }

  private void recordPromotion() {
    state
        .getClusterBuilder()
        .setName("east")
        .setUuid("east-uuid")
        .setEpoch(2)
        .getLeadershipBuilder()
        .putMembers("west", Member.getDefaultInstance())
        .addEpochs(EpochRecord.newBuilder().setEpoch(1).setLeader("home"));
  }

  private void announceLevel(String cluster, int level) {
    upgrades.recordRequest(
        cluster,
        CatalogRequest.newBuilder()
            .setClusterUuid(cluster + "-uuid")
            .setSupportedFeatureLevel(level)
            .build(),
        nowNanos);
  }

  private List<String> listBlockers() {
    return upgrades.listBlockers(ClusterState.EMPTY.apply(state.build()), LEVEL, nowNanos);
  }
}
