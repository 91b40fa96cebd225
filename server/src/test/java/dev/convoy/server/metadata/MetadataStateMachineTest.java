package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.junit.jupiter.api.Test;

class MetadataStateMachineTest {
  /** Ratis never finishes closing if its updater thread gets an exception meanwhile. */
  @Test
  void failedWriteOfTheMembersStopsRaftWithoutAnException() {
    var stateMachine =
        new MetadataStateMachine(
            new StateHistory(),
            _ -> {
              throw new IOException("No space left on device");
            },
            _ -> {});

    stateMachine.notifyConfigurationChanged(1, 1, RaftConfigurationProto.getDefaultInstance());

    assertThat(stateMachine.hasLogFailed()).isTrue();
    assertThatThrownBy(stateMachine::takeSnapshot).isInstanceOf(IOException.class);
  }
}
