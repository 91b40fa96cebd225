package dev.convoy.protocol.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.placement.ShardRepairs;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Rules whose removal the simulator rarely detects, because other rules mask it. */
class CompletenessTest {
  private final ControllerFixture home = new ControllerFixture("home", 1, "east");

  @Test
  void lossRequestsReportsOnceEvenIfAnotherIncarnationHasBegunMeanwhile() {
    var leader = new ControllerFixture("home", 1, "east");
    leader.update(Completeness::trackLineage);
    leader.update(transaction -> MemberReports.admitNewMember(transaction, "east"));
    long incarnation = leader.getState().cluster().getIncarnation();
    leader.update(transaction -> Incarnations.observeIncarnation(transaction, incarnation + 1));

    leader.update(transaction -> ShardRepairs.endIncarnation(transaction, incarnation));
    leader.update(transaction -> ShardRepairs.endIncarnation(transaction, incarnation));

    assertThat(Completeness.mayLackWrites(leader.getState().cluster())).isTrue();
    assertThat(MemberReports.getRound(leader.getState().cluster(), "east")).isOne();
  }

  @Test
  void leadersBootVoidsEarlierReports() {
    ClusterInfo before =
        updateCluster(
            transaction -> {
              Completeness.trackLineage(transaction);
              MemberReports.admitNewMember(transaction, "east");
            });
    assertThat(Completeness.mayLackWrites(before)).isFalse();
    assertThat(MemberReports.isOutstanding(before, "east")).isFalse();

    ClusterInfo after = updateCluster(transaction -> Boots.beginBoot(transaction, false));
    assertThat(Completeness.mayLackWrites(after)).isTrue();
    assertThat(MemberReports.isOutstanding(after, "east")).isTrue();
  }

  @Test
  void clusterThatHasJustJoinedIsIncomplete() {
    assertThat(Completeness.mayLackWrites(updateCluster(Completeness::trackLineage))).isFalse();

    ClusterInfo joined =
        updateCluster(
            transaction -> {
              transaction.updateCluster(
                  cluster -> cluster.setLeader("east").getCatalogBuilder().setLineage("other"));
              Completeness.trackLineage(transaction);
            });
    assertThat(Completeness.mayLackWrites(joined)).isTrue();
  }

  private ClusterInfo updateCluster(Consumer<Transaction> change) {
    home.getController().update(0, change);
    return home.getState().cluster();
  }
}
