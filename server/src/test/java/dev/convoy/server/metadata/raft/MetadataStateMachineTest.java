package dev.convoy.server.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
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

  @Test
  void undecodableEntryStopsRaftWithoutAnException() {
    var stateMachine = new MetadataStateMachine(new StateHistory(), _ -> {}, _ -> {});
    LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(1).setIndex(1);
    entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFromUtf8("no frame"));

    var outcome =
        stateMachine.applyTransaction(
            TransactionContext.newBuilder()
                .setStateMachine(stateMachine)
                .setServerRole(RaftPeerRole.FOLLOWER)
                .setLogEntry(entry.build())
                .build());

    assertThat(outcome).isCompletedWithValue(Message.EMPTY);
    assertThat(stateMachine.hasLogFailed()).isTrue();
  }
}
