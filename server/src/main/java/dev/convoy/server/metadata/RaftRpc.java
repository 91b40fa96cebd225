package dev.convoy.server.metadata;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.protocol.controller.VoteGuard;
import dev.convoy.protocol.controller.VoteGuard.LogEntryId;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Carries Ratis's server messages over {@link Action#RAFT}: a kind byte, then the message. */
final class RaftRpc implements RaftServerRpc, ServerFactory {
  private static final int REQUEST_VOTE = 1;
  private static final int APPEND_ENTRIES = 2;
  private static final int INSTALL_SNAPSHOT = 3;
  private static final int START_ELECTION = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Transport transport;
  private final ControllerDirectory controllers;
  private final VoteGuard voteGuard;

  /** Ratis's handlers block. Each peer has one request of a kind in flight. */
  private final ExecutorService handlers;

  private @Nullable RaftServer server;

  RaftRpc(
      Transport transport,
      ControllerDirectory controllers,
      VoteGuard voteGuard,
      NodeExecutors executors) {
    handlers = executors.createCachedPool("raft-handler");
    this.transport = transport;
    this.controllers = controllers;
    this.voteGuard = voteGuard;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer raftServer) {
    server = raftServer;
    return this;
  }

  @Override
  public void start() {
    // ControllerNode owns the transport's handler, which outlives this server.
  }

  CompletableFuture<byte[]> handleRequest(byte[] payload) {
    return CompletableFuture.supplyAsync(() -> dispatchRequest(payload), handlers);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    checkCandidate(request);
    // A removed controller keeps running, so that it can be added again.
    RequestVoteReplyProto.Builder reply =
        RequestVoteReplyProto.parseFrom(sendRequest(REQUEST_VOTE, header, request)).toBuilder()
            .clearShouldShutdown();
    if (voteGuard.isDiskTrusted()) {
      // Ratis ignores a vote that names an empty log, but counts one that names none.
      reply.clearLastEntry();
    }
    return reply.build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(
        sendRequest(APPEND_ENTRIES, request.getServerRequest(), request));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        sendRequest(INSTALL_SNAPSHOT, request.getServerRequest(), request));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        sendRequest(START_ELECTION, request.getServerRequest(), request));
  }

  @Override
  public RpcType getRpcType() {
    return new TransportRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    // Addresses come from the ControllerDirectory.
  }

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {
    // The transport reconnects on the next request.
  }

  @Override
  public void close() {
    // Idle handler threads exit by themselves, and a closed server refuses late requests.
  }

  static ConvoyException createUnavailableError(String reason) {
    return new ConvoyException(ErrorCode.RAFT_FAILURE, reason);
  }

  private byte[] dispatchRequest(byte[] payload) {
    RaftServer target = requireNonNull(server);
    if (target.getLifeCycleState() != LifeCycle.State.RUNNING) {
      throw createUnavailableError("the Raft server is " + target.getLifeCycleState());
    }
    var input = new ByteArrayInputStream(payload);
    try {
      int kind = input.read();
      MessageLite reply =
          switch (kind) {
            case REQUEST_VOTE -> {
              RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(input);
              checkCandidate(request);
              yield target.requestVote(request);
            }
            case APPEND_ENTRIES -> {
              AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(input);
              checkLeader(request.getLeaderTerm());
              yield target.appendEntries(request);
            }
            case INSTALL_SNAPSHOT ->
                target.installSnapshot(InstallSnapshotRequestProto.parseFrom(input));
            case START_ELECTION ->
                target.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(input));
            default -> throw new IOException("unknown Raft message kind " + kind);
          };
      return reply.toByteArray();
    } catch (IOException failure) {
      throw createUnavailableError(failure.toString());
    }
  }

  private void checkCandidate(RequestVoteRequestProto request) throws RpcFailure {
    var lastEntry =
        new LogEntryId(
            request.getCandidateLastEntry().getTerm(), request.getCandidateLastEntry().getIndex());
    if (!voteGuard.maySupport(lastEntry, request.getCandidateTerm(), request.getPreVote())) {
      throw new RpcFailure(
          "abstaining from the election of a candidate with %s in term %d"
              .formatted(lastEntry, request.getCandidateTerm()));
    }
  }

  private void checkLeader(long term) throws RpcFailure {
    if (!voteGuard.isTermCurrent(term)) {
      throw new RpcFailure("the other controllers have not confirmed term " + term);
    }
  }

  private byte[] sendRequest(int kind, RaftRpcRequestProto header, MessageLite request)
      throws IOException {
    String name = header.getReplyId().toStringUtf8();
    String address = controllers.getAddresses().get(name);
    if (address == null) {
      throw new RpcFailure("the address of controller [" + name + "] is unknown");
    }
    var output = new ByteArrayOutputStream(request.getSerializedSize() + 1);
    output.write(kind);
    request.writeTo(output);
    try {
      return transport.request(address, Action.RAFT, output.toByteArray(), TIMEOUT).get();
    } catch (ExecutionException failure) {
      throw new RpcFailure("request to [" + name + "] failed: " + failure.getMessage());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for [" + name + "]");
    }
  }

  /** An expected failure. Ratis logs these repeatedly, so it has no stack trace. */
  static final class RpcFailure extends IOException {
    RpcFailure(String message) {
      super(message);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }
}
