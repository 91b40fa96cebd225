package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ConvoyException;
import dev.convoy.protocol.read.ReadAdmission;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East is complete, as after a switchover, and has home as a tail source. */
class FlagDelayTest extends ThreeRegionTestCase {
  @Test
  void completeLeaderImportsEventsOnlyAfterTheDelay() throws IOException {
    home.startEpoch(1);
    east.startEpoch(2);
    home.write(CREATE, "a", "{'v':1}");
    east.markCompleteWithTailSource();

    assertThatThrownBy(() -> east.importTail(home)).isInstanceOf(ConvoyException.class);
    assertThat(east.findSource("a")).isNull();
    east.nowNanos += ReadAdmission.FLAG_DELAY_NANOS;
    east.continueImport();

    assertThat(east.findSource("a")).isEqualTo("{'v':1}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatAFollowerPulledAfterTheRequestAreNoTail(boolean isCompacted) throws IOException {
    east.startEpoch(2);
    east.write(CREATE, "a", "{'v':1}");
    east.markCompleteWithTailSource();
    east.faultInjector =
        () -> {
          east.faultInjector = () -> {};
          east.write(CREATE, "b", "{'v':1}");
          assertThatNoException().isThrownBy(() -> followEast(isCompacted));
        };

    assertThatNoException().as("waits for no flag").isThrownBy(() -> east.importTail(home));

    assertThat(east.readDigest()).isEqualTo(home.readDigest());
  }

  private void followEast(boolean isCompacted) throws IOException {
    if (isCompacted) {
      east.logReset();
    }
    home.follow(east, ALL_RECORDS);
    if (isCompacted) {
      home.compactLog();
    }
  }
}
