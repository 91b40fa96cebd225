package dev.convoy.server.metadata;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.MetadataEntry;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This controller's Ratis server. */
final class RaftMember implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);

  /** These bound the detection of a silent leader. A dead process is replaced without waiting. */
  private static final int MIN_ELECTION_TIMEOUT_MILLIS = 600;

  private static final int MAX_ELECTION_TIMEOUT_MILLIS = 900;
  private static final int ENTRIES_PER_SNAPSHOT = 4_096;

  private final RaftDirectory directory;

  private final RaftServer server;
  private final RaftServer.Division division;
  private final MetadataStateMachine stateMachine;
  private final VoteGuard voteGuard;
  private final RaftGroupId groupId;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong lastCallId = new AtomicLong();

  /** Starts the server. {@code controllers} maps node names to transport addresses. */
  RaftMember(
      NodeConfig config, Map<String, String> controllers, Transport transport, StateHistory history)
      throws IOException {
    directory = new RaftDirectory(config, controllers.keySet());

    voteGuard = new VoteGuard(controllers.size(), directory.takeTrustFile());
    groupId = RaftGroupId.valueOf(directory.getGroupUuid());
    var parameters = new Parameters();
    parameters.put(
        TransportRpcType.FACTORY_PARAMETER,
        new RaftRpc(transport, controllers, voteGuard),
        ServerFactory.class);
    List<RaftPeer> peers =
        controllers.keySet().stream()
            .map(name -> RaftPeer.newBuilder().setId(name).build())
            .toList();
    RaftServer.Builder builder =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.nodeName()))
            .setGroup(RaftGroup.valueOf(groupId, peers))
            .setStateMachineRegistry(_ -> new MetadataStateMachine(history))
            .setProperties(createProperties(directory.getRoot(), controllers.size()))
            .setParameters(parameters)
            .setOption(RaftStorage.StartupOption.RECOVER);
    if (directory.hasQuarantinedFiles()) {
      voteGuard.requireExistingLog();
    }
    RaftServer started;
    try {
      started = startServer(builder, directory.getRoot());
    } catch (IOException failure) {
      if (controllers.size() == 1) {
        directory.close();
        throw failure;
      }
      LOGGER.error(
          "moved the Raft files to {}; copying the metadata from the other controllers",
          directory.quarantineFiles(),
          failure);
      history.reset(ClusterState.EMPTY, 0);
      voteGuard.requireExistingLog();
      started = startServer(builder, directory.getRoot());
    }
    server = started;
    division = server.getDivision(groupId);
    stateMachine = (MetadataStateMachine) division.getStateMachine();
  }

  /** Ratis stops by itself after a disk error. */
  boolean isRunning() {
    return division.getInfo().isAlive() && !stateMachine.hasLogFailed();
  }

  private static RaftServer startServer(RaftServer.Builder builder, Path root) throws IOException {
    RaftServer server = null;
    try {
      server = builder.build();
      server.start();
      return server;
    } catch (IOException | RuntimeException failure) {
      if (server != null) {
        server.close();
      }
      throw new IOException("cannot read the Raft files in " + root + ": " + failure, failure);
    }
  }

  void setLeaderReadyListener(Runnable listener) {
    stateMachine.setLeaderReadyListener(listener);
  }

  VoteGuard getVoteGuard() {
    return voteGuard;
  }

  @Nullable CommandResult findResult(String commandId) {
    return stateMachine.findResult(commandId);
  }

  long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  /** Returns the term in which this member leads and has applied every earlier entry, or 0. */
  long getLeaderTerm() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    return info.isLeaderReady() && info.getCurrentTerm() == term ? term : 0;
  }

  /** Returns the leader's node name, or the empty string if it is unknown. */
  String getLeaderName() {
    return Objects.toString(division.getInfo().getLeaderId(), "");
  }

  TermIndex getLastEntry() {
    return Objects.requireNonNullElse(
        division.getRaftLog().getLastEntryTermIndex(), stateMachine.getLastAppliedTermIndex());
  }

  /** Blocks until {@code entry} is applied here. After a failure its outcome is unknown. */
  void commit(MetadataEntry entry) throws IOException {
    RaftClientReply reply =
        server.submitClientRequest(
            RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(groupId)
                .setCallId(lastCallId.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(ByteString.copyFrom(MetadataCodec.compress(entry))))
                .build());
    if (!reply.isSuccess()
        || !reply.getMessage().getContent().equals(MetadataStateMachine.APPLIED.getContent())) {
      throw new IOException(
          "the entry of Raft term " + entry.getRaftTerm() + " was not applied",
          reply.getException());
    }
  }

  /** Starts an election at once, as if {@code deadLeader} had transferred its leadership here. */
  void replaceLeader(String deadLeader) throws IOException {
    server.startLeaderElection(
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFromUtf8(deadLeader))
                    .setReplyId(server.getId().toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId)))
            .setLeaderLastEntry(getLastEntry().toProto())
            .build());
  }

  @Override
  public void close() throws IOException {
    try (directory) {
      server.close();
    }
  }

  private static RaftProperties createProperties(Path directory, int controllerCount) {
    var properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(MIN_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(MAX_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.Rpc.setSleepTime(properties, toDuration(MIN_ELECTION_TIMEOUT_MILLIS / 6));
    if (controllerCount == 1) {
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, toDuration(10));
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, toDuration(20));
    }
    // By default a former leader sits out 10 s, and a process paused for 60 s shuts Raft down.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toDuration(2 * MAX_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    // Persisting the commit index would cost a second fsync per entry.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    // The largest entry mirrors a whole catalog.
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf("15MB"));
    RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf("16MB"));
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, ENTRIES_PER_SNAPSHOT);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
    return properties;
  }

  private static TimeDuration toDuration(int millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
