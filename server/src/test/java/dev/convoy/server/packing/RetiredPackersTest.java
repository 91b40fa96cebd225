package dev.convoy.server.packing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetiredPackersTest {
  @Test
  void renewsThePauseEachMinuteUntilEveryNodeIsUpgraded() {
    List<String> messages = new ArrayList<>();
    var packers = new RetiredPackers((address, action, _) -> messages.add(address + " " + action));
    packers.addSource("old", 0);

    for (int seconds = 0; seconds < 600; seconds++) {
      FeatureLevel level = seconds < 150 ? FeatureLevel.SAFETY_RULES : FeatureLevel.CAPABILITIES;
      packers.renewPauses(
          ClusterInfo.newBuilder().setFeatureLevel(level.getNumber()).build(),
          SECONDS.toNanos(seconds));
    }

    assertThat(messages).hasSize(3).containsOnly("old PAUSE_PACKING");
  }
}
