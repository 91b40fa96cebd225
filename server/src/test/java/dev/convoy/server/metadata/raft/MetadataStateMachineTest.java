package dev.convoy.server.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.proto.MetadataEntry;
import dev.convoy.server.metadata.client.MetadataCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.statemachine.StateMachine.DataApi;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataStateMachineTest {
  @TempDir Path directory;

  /** Ratis never finishes closing if its updater thread gets an exception meanwhile. */
  @Test
  void failedWriteOfTheMembersStopsRaftWithoutAnException() {
    var stateMachine =
        new MetadataStateMachine(
            new StateHistory(),
            new RaftSnapshots(directory),
            DataApi.DEFAULT,
            _ -> {
              throw new IOException("No space left on device");
            },
            _ -> {});

    stateMachine.notifyConfigurationChanged(1, 1, RaftConfigurationProto.getDefaultInstance());

    assertThat(stateMachine.hasLogFailed()).isTrue();
    assertThatThrownBy(stateMachine::takeSnapshot).isInstanceOf(IOException.class);
  }

  @Test
  void deltaThatIsAheadOfTheStateIsEvidenceOfDamage() {
    MetadataStateMachine stateMachine = createStateMachine();
    MetadataEntry.Builder entry = MetadataEntry.newBuilder().setRaftTerm(1);
    entry.getDeltaBuilder().setBaseVersion(7);

    var _ = applyEntry(stateMachine, MetadataCodec.compress(entry.build()).toByteArray());

    assertThat(stateMachine.findCorruption()).hasMessageContaining("metadata version 7");
    assertThatThrownBy(stateMachine::takeSnapshot).isInstanceOf(IOException.class);
  }

  @Test
  void failedReadOfTheSnapshotIsNotTakenForAMissingOne() throws IOException {
    Files.createDirectories(directory.resolve("sm/snapshot.1_5.md5"));
    Files.createFile(directory.resolve("sm/snapshot.1_5"));

    assertThatThrownBy(createStateMachine()::reinitialize).isInstanceOf(IOException.class);
  }

  @Test
  void undecodableEntryStopsRaftWithoutAnException() {
    MetadataStateMachine stateMachine = createStateMachine();

    var outcome = applyEntry(stateMachine, "no frame".getBytes(StandardCharsets.UTF_8));

    assertThat(outcome).isCompletedWithValue(Message.EMPTY);
    assertThat(stateMachine.hasLogFailed()).isTrue();
  }

  private MetadataStateMachine createStateMachine() {
    return new MetadataStateMachine(
        new StateHistory(), new RaftSnapshots(directory), DataApi.DEFAULT, _ -> {}, _ -> {});
  }

  private static CompletableFuture<Message> applyEntry(
      MetadataStateMachine stateMachine, byte[] data) {
    LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(1).setIndex(1);
    entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFrom(data));
    return stateMachine.applyTransaction(
        TransactionContext.newBuilder()
            .setStateMachine(stateMachine)
            .setServerRole(RaftPeerRole.FOLLOWER)
            .setLogEntry(entry.build())
            .build());
  }
}
