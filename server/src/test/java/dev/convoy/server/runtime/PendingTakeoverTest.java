package dev.convoy.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.replication.CopyStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PendingTakeoverTest {
  private final ClusterInfo.Builder cluster =
      ClusterInfo.newBuilder().setName("east").setLeader("home");
  private long freshAtNanos;
  private final PendingTakeover takeover =
      new PendingTakeover(cluster::build, () -> freshAtNanos, 0);

  @BeforeEach
  void formGroup() {
    cluster.getFailoverBuilder().addAllGroup(List.of("home", "east", "west"));
  }

  @Test
  void workWaitsFromTheLeadersSilenceUntilAfterThePromotion() {
    assertThat(defersWorkAt(2)).isFalse();
    assertThat(defersWorkAt(4)).isTrue();
    assertThat(defersWorkAt(17)).isTrue();

    cluster.setLeader("east");

    assertThat(defersWorkAt(36)).isTrue();
    assertThat(defersWorkAt(38)).isFalse();
  }

  @Test
  void workResumesOnceALeaderAnswers() {
    assertThat(defersWorkAt(17)).isTrue();

    cluster.setLeader("west");
    freshAtNanos = TimeUnit.SECONDS.toNanos(18);

    assertThat(defersWorkAt(19)).isFalse();
  }

  @Test
  void clusterThatCannotTakeOverKeepsWorking() {
    assertThat(defersWorkAt(61)).as("cut off").isFalse();

    freshAtNanos = CopyStatus.NEVER;
    assertThat(defersWorkAt(10)).as("starting").isFalse();

    freshAtNanos = 0;
    cluster.clearFailover();
    assertThat(defersWorkAt(10)).as("without a group").isFalse();
  }

  private boolean defersWorkAt(int seconds) {
    return takeover.defersWork(TimeUnit.SECONDS.toNanos(seconds));
  }
}
