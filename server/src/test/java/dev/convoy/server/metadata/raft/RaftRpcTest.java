package dev.convoy.server.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.protocol.controller.raft.VoteGuard;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.metadata.client.ControllerDirectory;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.runtime.TestRuntime;
import dev.convoy.transport.Transport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftRpcTest {
  private static final String NODE_NAME = "snapshot-receiver";
  private static final String INJECTION_POINT = "RaftServerImpl.installSnapshot";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void closeWaitsForARunningSnapshotInstallation(@TempDir Path root) throws Exception {
    NodeConfig config =
        ConfigParser.parse("{cluster_name: home, node_name: " + NODE_NAME + ", data_dir: a}", root);
    var entered = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    CodeInjectionForTesting.put(
        INJECTION_POINT,
        (serverId, _, _) ->
            serverId.toString().equals(NODE_NAME) && entered.complete(true) && released.join());
    try (var executors = TestRuntime.createExecutors();
        var directory = new RaftDirectory(config, "", Set.of(NODE_NAME, "b", "c"))) {
      RaftMember member = startMember(config, directory, executors);
      CompletableFuture<byte[]> reply = member.handleRequest(encodeSnapshotRequest(member));
      assertThat(CompletableFuture.anyOf(entered, reply)).succeedsWithin(TIMEOUT).isEqualTo(true);

      FutureTask<Boolean> closing = startClosing(member);

      assertThat(closing)
          .failsWithin(Duration.ofSeconds(3))
          .withThrowableOfType(TimeoutException.class);
      released.complete(true);
      assertThat(closing).succeedsWithin(TIMEOUT);
    } finally {
      released.complete(true);
      CodeInjectionForTesting.remove(INJECTION_POINT);
    }
  }

  @Test
  void closeEndsIfApplyingAConfigurationFails(@TempDir Path root) throws Exception {
    NodeConfig config = ConfigParser.parse("{cluster_name: home, node_name: a, data_dir: a}", root);
    try (var executors = TestRuntime.createExecutors();
        var directory = new RaftDirectory(config, "", Set.of("a", "b", "c"))) {
      RaftMember member = startMember(config, directory, executors);
      Path current = directory.getRoot().resolve(member.getGroupUuid() + "/current");
      FutureTask<Boolean> closing;
      // The lock holds Ratis's updater between the two entries.
      synchronized (directory) {
        var _ = member.handleRequest(encodeTwoConfigurations(member));
        await().atMost(TIMEOUT).until(() -> Files.exists(current.resolve("raft-meta.conf")));
        Files.createDirectories(current.resolve("raft-meta.conf.tmp/occupied"));
        closing = startClosing(member);
        assertThat(closing).failsWithin(Duration.ofSeconds(2));
      }

      assertThat(closing).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void lostEntryOutlastsARestart(@TempDir Path root) throws Exception {
    NodeConfig config = ConfigParser.parse("{cluster_name: home, node_name: a, data_dir: a}", root);
    var lostEntry = new LogEntryId(2, 7);
    for (int startCount = 0; startCount < 3; startCount++) {
      try (var executors = TestRuntime.createExecutors();
          var directory = new RaftDirectory(config, "", Set.of("a", "b", "c"))) {
        startMember(config, directory, executors).close();

        assertThat(directory.findLostEntry()).isEqualTo(startCount == 0 ? null : lostEntry);
        if (startCount == 0) {
          try (var marker = new RaftSyncMarker(directory.getMarkerFile())) {
            marker.writeEntry(lostEntry);
          }
        }
      }
    }
  }

  @Test
  void markerFollowsTheLogBeforeEachAnswer(@TempDir Path root) throws Exception {
    NodeConfig config = ConfigParser.parse("{cluster_name: home, node_name: a, data_dir: a}", root);
    try (var executors = TestRuntime.createExecutors();
        var directory = new RaftDirectory(config, "", Set.of("a", "b", "c"));
        RaftMember member = startMember(config, directory, executors)) {
      // The second request truncates the log, and the third one begins a segment.
      for (LogEntryId last :
          List.of(new LogEntryId(1, 3), new LogEntryId(2, 1), new LogEntryId(3, 2))) {
        var request =
            AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader(member))
                .setLeaderTerm(last.term())
                .setLeaderCommit(-1);
        for (long index = 0; index <= last.index(); index++) {
          request
              .addEntriesBuilder()
              .setTerm(Math.min(last.term(), index + 1))
              .setIndex(index)
              .getStateMachineLogEntryBuilder()
              .setClientId(ClientId.randomId().toByteString());
        }

        member.handleRequest(encodeRequest(RaftRpc.APPEND_ENTRIES, request.build())).join();

        assertThat(RaftSyncMarker.readEntry(directory.getMarkerFile())).isEqualTo(last);
        assertThat(directory.checkFiles(member.getGroupUuid()).getLastEntry()).isEqualTo(last);
      }
    }
  }

  @Test
  void memberThatIsBeingAddedVotesAfterARestart(@TempDir Path root) throws Exception {
    NodeConfig config = ConfigParser.parse("{cluster_name: home, node_name: a, data_dir: a}", root);
    try (var executors = TestRuntime.createExecutors();
        var directory = new RaftDirectory(config, "", Set.of("b"))) {
      startMember(config, directory, executors).close();
      try (RaftMember member = startMember(config, directory, executors)) {
        var request =
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader(member))
                .setCandidateTerm(2)
                .setCandidateLastEntry(TermIndex.valueOf(1, 5).toProto());

        byte[] reply =
            member.handleRequest(encodeRequest(RaftRpc.REQUEST_VOTE, request.build())).join();

        assertThat(RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess()).isTrue();
        assertThat(directory.checkFiles(member.getGroupUuid()).getTerm()).isEqualTo(2);
      }
    }
  }

  private static RaftMember startMember(
      NodeConfig config, RaftDirectory directory, NodeExecutors executors) throws IOException {
    var voteGuard = new VoteGuard(config.nodeName());
    voteGuard.trustDisk();
    var rpc =
        new RaftRpc(
            createUnusedTransport(),
            new ControllerDirectory(config),
            voteGuard,
            new RaftPeerGuard(directory, voteGuard),
            executors);
    var member =
        new RaftMember(
            config.nodeName(),
            directory,
            directory.getConfiguredGroup(),
            directory.checkFiles(directory.getConfiguredGroup().uuid()),
            rpc,
            voteGuard,
            new StateHistory());
    rpc.attachMember(member);
    return member;
  }

  private static FutureTask<Boolean> startClosing(RaftMember member) {
    var closing =
        new FutureTask<>(
            () -> {
              member.close();
              return true;
            });
    Thread.ofPlatform().start(closing);
    return closing;
  }

  private static byte[] encodeTwoConfigurations(RaftMember receiver) throws IOException {
    var request = AppendEntriesRequestProto.newBuilder().setLeaderTerm(1).setLeaderCommit(1);
    request.setServerRequest(createHeader(receiver));
    for (int index = 0; index < 2; index++) {
      var configuration =
          request.addEntriesBuilder().setTerm(1).setIndex(index).getConfigurationEntryBuilder();
      for (String name : receiver.getMembers()) {
        configuration.addPeers(RaftPeer.newBuilder().setId(name).build().getRaftPeerProto());
      }
    }
    return encodeRequest(RaftRpc.APPEND_ENTRIES, request.build());
  }

  private static byte[] encodeSnapshotRequest(RaftMember receiver) throws IOException {
    InstallSnapshotRequestProto.Builder request =
        InstallSnapshotRequestProto.newBuilder().setLeaderTerm(1);
    request.getSnapshotChunkBuilder().setRequestId("request");
    request.setServerRequest(createHeader(receiver));
    return encodeRequest(RaftRpc.INSTALL_SNAPSHOT, request.build());
  }

  private static RaftRpcRequestProto.Builder createHeader(RaftMember receiver) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8("b"))
        .setRaftGroupId(
            ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(receiver.getGroupUuid())));
  }

  private static byte[] encodeRequest(int kind, MessageLite request) throws IOException {
    var output = new ByteArrayOutputStream();
    output.write(kind);
    request.writeTo(output);
    return output.toByteArray();
  }

  private static Transport createUnusedTransport() {
    return (Transport)
        Proxy.newProxyInstance(
            Transport.class.getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, _) -> {
              throw new UnsupportedOperationException(method.getName());
            });
  }
}
