package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogRequest;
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
