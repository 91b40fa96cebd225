package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ConvoyException;
import dev.convoy.protocol.read.ReadAdmission;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Home commits an event after its switchover to east, which is therefore complete. */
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
}
