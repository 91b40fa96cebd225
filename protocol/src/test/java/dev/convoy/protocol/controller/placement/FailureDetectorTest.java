package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeLoad;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final NodeInfo NODE =
      NodeInfo.newBuilder().setName("a").setSessionId(2).setAlive(true).build();

  private final FailureDetector detector = new FailureDetector("c", 0);
  private long nowNanos;

  @BeforeEach
  void hearFromTheNodeAfterStartup() {
    runFor(10_000);
    detector.recordHeartbeat("a", 2, nowNanos);
  }

  @Test
  void silenceCountsDespiteHeartbeatsOfAnEarlierBoot() {
    runFor(1_900);
    detector.recordHeartbeat("a", 1, nowNanos);
    assertThat(detector.isAlive(NODE, nowNanos)).isTrue();
    runFor(200);
    assertThat(detector.isAlive(NODE, nowNanos)).isFalse();
  }

  @Test
  void pauseOfTheControllerIsNotSilenceOfTheNode() {
    nowNanos += TimeUnit.MINUTES.toNanos(1);
    assertThat(detector.isAlive(NODE, nowNanos)).isTrue();
    runFor(2_100);
    assertThat(detector.isAlive(NODE, nowNanos)).isFalse();
  }

  @Test
  void refusalCountsUnlessAHeartbeatIsNewer() {
    detector.recordRefusal("a", nowNanos - 1);
    assertThat(detector.isAlive(NODE, nowNanos)).isTrue();
    detector.recordRefusal("a", nowNanos + 1);
    assertThat(detector.isAlive(NODE, nowNanos + 2)).isFalse();
  }

  @Test
  void recentHeartbeatExcludesTheStartupGraceAndOtherSessions() {
    assertThat(new FailureDetector("c", 0).hasRecentHeartbeat(NODE, 0)).isFalse();
    assertThat(detector.hasRecentHeartbeat(NODE, nowNanos)).isTrue();
    assertThat(detector.hasRecentHeartbeat(NODE.toBuilder().setSessionId(1).build(), nowNanos))
        .isFalse();
    runFor(2_100);
    assertThat(detector.hasRecentHeartbeat(NODE, nowNanos)).isFalse();
  }

  @Test
  void punctualNodeOfACalmClusterIsDeadAfterOneSecond() {
    runWithHeartbeats(11_000, 100, "a", "b", "c");
    runWithHeartbeats(900, 100, "b", "c");
    assertThat(detector.isAlive(NODE, nowNanos)).isTrue();
    runWithHeartbeats(100, 100, "b", "c");
    assertThat(detector.isAlive(NODE, nowNanos)).isFalse();

    NodeInfo deadNode = NODE.toBuilder().setAlive(false).build();
    runFor(500);
    assertThat(detector.isAlive(deadNode, nowNanos)).isFalse();
    runWithHeartbeats(100, 100, "a");
    assertThat(detector.isAlive(deadNode, nowNanos)).isTrue();
  }

  @Test
  void nodeThatWasLateRecentlyHasTwoSeconds() {
    runWithHeartbeats(11_000, 100, "a", "b", "c");
    runWithHeartbeats(400, 100, "b", "c");
    runWithHeartbeats(5_000, 100, "a", "b", "c");
    assertTimeoutIsTwoSeconds(100);
  }

  @Test
  void nodeHasTwoSecondsWhileOthersAreLate() {
    runWithHeartbeats(11_000, 100, "a", "b", "c");
    assertTimeoutIsTwoSeconds(500);
  }

  @Test
  void nodeHasTwoSecondsAfterAShortPauseOfTheController() {
    runWithHeartbeats(11_000, 100, "a", "b", "c");
    detector.recordHeartbeat("b", 2, nowNanos + TimeUnit.MILLISECONDS.toNanos(200));
    detector.recordHeartbeat("c", 2, nowNanos + TimeUnit.MILLISECONDS.toNanos(200));
    detector.recordHeartbeat("a", 2, nowNanos + TimeUnit.MILLISECONDS.toNanos(200));
    nowNanos += TimeUnit.MILLISECONDS.toNanos(300);
    runWithHeartbeats(100, 100, "a", "b", "c");
    assertTimeoutIsTwoSeconds(100);
  }

  @Test
  void nodeWithABacklogHasTwoSeconds() {
    runWithHeartbeats(11_000, 100, "a", "b", "c");
    NodeLoad.Builder load = NodeLoad.newBuilder();
    load.getWritesBuilder()
        .setAnsweredCount(9)
        .setLatencyMicros(900_000)
        .setQueueDelayMicros(800_000);
    detector.recordLoad("a", load.build(), nowNanos);
    assertTimeoutIsTwoSeconds(100);
  }

  @Test
  void controllerNeverFindsItsOwnSessionSilent() {
    NodeInfo self = NODE.toBuilder().setName("c").build();
    assertThat(detector.isAlive(self, nowNanos)).isFalse();
    runWithHeartbeats(100, 100, "c");
    runFor(5_000);
    assertThat(detector.isAlive(self, nowNanos)).isTrue();
  }

  private void assertTimeoutIsTwoSeconds(int otherIntervalMillis) {
    runWithHeartbeats(1_500, otherIntervalMillis, "b", "c");
    assertThat(detector.isAlive(NODE, nowNanos)).isTrue();
    runWithHeartbeats(500, otherIntervalMillis, "b", "c");
    assertThat(detector.isAlive(NODE, nowNanos)).isFalse();
  }

  private void runWithHeartbeats(int millis, int intervalMillis, String... nodes) {
    for (int elapsed = 0; elapsed < millis; elapsed += intervalMillis) {
      runFor(intervalMillis);
      List.of(nodes).forEach(node -> detector.recordHeartbeat(node, 2, nowNanos));
    }
  }

  private void runFor(int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += 100) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      detector.tick(nowNanos);
    }
  }
}
