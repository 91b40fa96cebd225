package dev.convoy.protocol.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.ControllerFixture;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WriteDetoursTest implements WriteDetours.Host {
  private final ClusterState state = new ControllerFixture("home", 6).getState();
  private final NodeInfo primary = Objects.requireNonNull(state.nodes().get("home-1"));
  private final WriteDetours detours = new WriteDetours("home-0", this);
  private final Set<String> silentNodes = new HashSet<>();
  private boolean isLinkFailed;
  private long nowNanos;
  private int abandonedCount;
  private int probeCount;

  @Test
  void failedLinkIsBypassedThroughTheThirdZoneUntilItWorks() {
    isLinkFailed = true;
    assertThat(startRequest().getRelay()).isNull();
    runTicks(6);

    assertThat(abandonedCount).isEqualTo(1);
    assertThat(findRelay()).extracting(NodeInfo::getZone).isEqualTo("zone-2");
    runTicks(300);
    assertThat(findRelay()).isNotNull();
    assertThat(abandonedCount).isEqualTo(1);

    isLinkFailed = false;
    runTicks(5);
    assertThat(findRelay()).isNull();
  }

  @Test
  void linkThatRefusesConnectionsIsBypassed() {
    isLinkFailed = true;
    for (int tick = 0; tick < 6; tick++) {
      startRequest().finish(false);
      runTicks(1);
    }
    assertThat(findRelay()).isNotNull();
  }

  @Test
  void silentRelayIsReplaced() {
    isLinkFailed = true;
    startRequest();
    runTicks(6);
    String firstRelay = Objects.requireNonNull(startRequest().getRelay()).getName();

    silentNodes.add(firstRelay);
    runTicks(40);

    assertThat(abandonedCount).isEqualTo(2);
    assertThat(findRelay()).extracting(NodeInfo::getName).isNotEqualTo(firstRelay);
  }

  @Test
  void slowOrPausedPrimaryGetsNoWriteTwice() {
    startRequest();
    runTicks(100);
    silentNodes.add(primary.getName());
    runTicks(100);

    assertThat(probeCount).isPositive();
    assertThat(abandonedCount).isZero();
    assertThat(findRelay()).isNull();
  }

  @Test
  void primaryThatAnswersAnyWriteIsNotProbed() {
    startRequest();
    for (int tick = 0; tick < 100; tick++) {
      startRequest().finish(true);
      runTicks(1);
    }
    assertThat(probeCount).isZero();
  }

  @Override
  public ClusterState getState() {
    return state;
  }

  @Override
  public long getNowNanos() {
    return nowNanos;
  }

  @Override
  public void sendProbe(NodeInfo target, @Nullable NodeInfo relay, Runnable onAnswer) {
    probeCount++;
    if (!silentNodes.contains(target.getName())
        && (relay == null ? !isLinkFailed : !silentNodes.contains(relay.getName()))) {
      onAnswer.run();
    }
  }

  private WriteDetours.Request startRequest() {
    return detours.startRequest(primary, () -> abandonedCount++);
  }

  private @Nullable NodeInfo findRelay() {
    WriteDetours.Request request = startRequest();
    request.finish(true);
    return request.getRelay();
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      nowNanos += WriteDetours.TICK_INTERVAL.toNanos();
      detours.tick();
    }
  }
}
