package dev.convoy.server.metadata.raft;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftTrailer;
import dev.convoy.protocol.controller.raft.RaftIdentities.Relation;
import dev.convoy.protocol.controller.raft.VoteGuard;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.server.metadata.client.ControllerDirectory;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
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
import org.apache.ratis.thirdparty.com.google.protobuf.MessageOrBuilder;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Carries Ratis's server messages over {@link Action#RAFT}: a kind byte, the message, and a {@link
 * RaftTrailer}. A reply has no kind byte.
 */
public final class RaftRpc implements RaftServerRpc, ServerFactory {
  static final int REQUEST_VOTE = 1;
  static final int APPEND_ENTRIES = 2;
  static final int INSTALL_SNAPSHOT = 3;
  private static final int START_ELECTION = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration MAX_CONFIRMATION_AGE = Duration.ofMillis(1500);

  private final Transport transport;
  private final ControllerDirectory controllers;
  private final VoteGuard voteGuard;
  private final RaftPeerGuard peerGuard;

  private final Map<String, Confirmation> confirmationsByFollower = new ConcurrentHashMap<>();

  /** Ratis's handlers block. Each peer has one request of a kind in flight. */
  private final ExecutorService handlers;

  /** Held while a handler installs a snapshot. Ratis closes without waiting for those writes. */
  private final ReentrantLock snapshotLock = new ReentrantLock();

  private @Nullable RaftServer server;
  private volatile @Nullable RaftMember member;

  RaftRpc(
      Transport transport,
      ControllerDirectory controllers,
      VoteGuard voteGuard,
      RaftPeerGuard peerGuard,
      NodeExecutors executors) {
    handlers = executors.createCachedPool("raft-handler");
    this.transport = transport;
    this.controllers = controllers;
    this.voteGuard = voteGuard;
    this.peerGuard = peerGuard;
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

  /** Requests are refused until this call. */
  void attachMember(RaftMember startedMember) {
    member = startedMember;
  }

  CompletableFuture<byte[]> handleRequest(byte[] payload) {
    return CompletableFuture.supplyAsync(() -> dispatchRequest(payload), handlers);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    peerGuard.beginRevivalIfElected(getCandidateEntry(request).term());
    checkCandidate(request);
    if (!request.getPreVote()) {
      getMember().getElections().syncTerm(request.getCandidateTerm());
    }
    // A removed controller keeps running, so that it can be added again.
    RequestVoteReplyProto.Builder reply =
        RequestVoteReplyProto.parseFrom(sendRequest(REQUEST_VOTE, header, request)).toBuilder()
            .clearShouldShutdown();
    RaftIdentity voter = findIdentity(reply);
    LogEntryId lastEntry = getCandidateEntry(request);
    var voterEntry =
        new LogEntryId(reply.getLastEntry().getTerm(), reply.getLastEntry().getIndex());
    boolean isVoterTrusted = voter != null && voter.getReliesOnTrust();
    if (voteGuard.isDiskTrusted()) {
      voteGuard.recordLastEntry(lastEntry, getMember().findRevivalBase(lastEntry));
    }
    // Ratis's own check needs the commit index, which a restart without a snapshot resets.
    if (reply.getServerReply().getSuccess()
        && !voteGuard.mayCountVote(peerGuard.getIdentity(), voterEntry, isVoterTrusted)) {
      voteGuard.recordRefusedVote(lastEntry);
      reply.getServerReplyBuilder().setSuccess(false);
    }
    if (!request.getPreVote()
        && reply.getServerReply().getSuccess()
        && (voteGuard.requiresRevival(lastEntry, voterEntry) || isVoterTrusted)) {
      LogEntryId baseEntry = getMember().findRevivalBase(lastEntry);
      peerGuard.recordTrustedVote(
          request.getCandidateTerm(), voterEntry.compareTo(baseEntry) > 0 ? voterEntry : baseEntry);
    }
    if (voteGuard.isDiskTrusted()) {
      // Ratis ignores a vote that names an empty log, but counts one that names none.
      reply.clearLastEntry();
    }
    return reply.build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    peerGuard.beginRevivalIfProposed(request.getLeaderTerm());
    long sentAtNanos = System.nanoTime();
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(
            sendRequest(APPEND_ENTRIES, request.getServerRequest(), request));
    if (reply.getTerm() == request.getLeaderTerm()) {
      confirmationsByFollower.put(
          request.getServerRequest().getReplyId().toStringUtf8(),
          new Confirmation(reply.getTerm(), sentAtNanos));
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    peerGuard.beginRevivalIfProposed(request.getLeaderTerm());
    try {
      return InstallSnapshotReplyProto.parseFrom(
          sendRequest(INSTALL_SNAPSHOT, request.getServerRequest(), request));
    } catch (RpcFailure failure) {
      getMember().replaceSnapshotIfDamaged();
      // Ratis repeats a failed installation at once.
      LockSupport.parkNanos(SNAPSHOT_RETRY_DELAY.toNanos());
      throw failure;
    }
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
    try {
      if (snapshotLock.tryLock(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        snapshotLock.unlock();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  public static ConvoyException createUnavailableError(String reason) {
    return new ConvoyException(ErrorCode.RAFT_FAILURE, reason);
  }

  private byte[] dispatchRequest(byte[] payload) {
    RaftServer target = requireNonNull(server);
    checkRunning(target);
    var input = new ByteArrayInputStream(payload);
    try {
      int kind = input.read();
      MessageLite reply =
          switch (kind) {
            case REQUEST_VOTE -> {
              RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(input);
              checkRelation(
                  peerGuard.admitCandidate(
                      findIdentity(request),
                      request.getCandidateTerm(),
                      getMember().getLastEntry()));
              checkCandidate(request);
              yield getMember().getElections().handleVoteRequest(request);
            }
            case APPEND_ENTRIES -> {
              AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(input);
              abandonRevivalIfSuperseded(request, request.getLeaderTerm());
              checkPeer(request);
              checkLeader(request.getLeaderTerm());
              AppendEntriesReplyProto answer = target.appendEntries(request);
              getMember().getElections().syncTerm(request.getLeaderTerm());
              yield answer;
            }
            case INSTALL_SNAPSHOT -> {
              InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(input);
              abandonRevivalIfSuperseded(request, request.getLeaderTerm());
              checkPeer(request);
              checkLeader(request.getLeaderTerm());
              yield receiveSnapshot(target, request);
            }
            case START_ELECTION -> {
              StartLeaderElectionRequestProto request =
                  StartLeaderElectionRequestProto.parseFrom(input);
              checkPeer(request);
              yield getMember().getElections().startElection(request);
            }
            default -> throw new IOException("unknown Raft message kind " + kind);
          };
      var output = new ByteArrayOutputStream();
      reply.writeTo(output);
      if (kind == REQUEST_VOTE && voteGuard.reliesOnTrust(getMember().getLastEntry())) {
        writeTrailer(peerGuard.getIdentity().toBuilder().setReliesOnTrust(true).build(), output);
      }
      return output.toByteArray();
    } catch (IOException failure) {
      throw createUnavailableError(failure.toString());
    }
  }

  private InstallSnapshotReplyProto receiveSnapshot(
      RaftServer target, InstallSnapshotRequestProto request) throws IOException {
    snapshotLock.lock();
    try {
      checkRunning(target);
      InstallSnapshotReplyProto reply = getMember().installSnapshot(request);
      getMember().getElections().syncTerm(request.getLeaderTerm());
      return reply;
    } finally {
      snapshotLock.unlock();
    }
  }

  private static void checkRunning(RaftServer target) {
    if (target.getLifeCycleState() != LifeCycle.State.RUNNING) {
      throw createUnavailableError("the Raft server is " + target.getLifeCycleState());
    }
  }

  private RaftMember getMember() throws RpcFailure {
    RaftMember started = member;
    if (started == null) {
      throw new RpcFailure("the Raft server is starting");
    }
    return started;
  }

  private void abandonRevivalIfSuperseded(MessageOrBuilder request, long leaderTerm)
      throws IOException {
    LogEntryId lastEntry = getMember().getLastEntry();
    RaftIdentity leader = findIdentity(request);
    if (leader != null && peerGuard.findRelation(leader, lastEntry) == Relation.PEER_OUTDATED) {
      peerGuard.abandonRevivalIfSuperseded(
          getMember().findRevivalBase(lastEntry), leader.getRevival(), leaderTerm);
    }
  }

  private void checkPeer(MessageOrBuilder request) throws IOException {
    RaftIdentity peer = findIdentity(request);
    // The sender may be a deposed leader, whose revival has diverged or has reached no majority.
    boolean isCurrentLeader =
        peer != null && peer.getLeadsMajority() && getMember().getLeaderName().isEmpty();
    checkRelation(peerGuard.admitPeer(peer, isCurrentLeader, getMember().getLastEntry()));
  }

  private static void checkRelation(Relation relation) throws RpcFailure {
    if (relation != Relation.SAME) {
      throw new RpcFailure("the receiver's Raft log belongs to another history: " + relation);
    }
  }

  private static @Nullable RaftIdentity findIdentity(MessageOrBuilder message) throws IOException {
    RaftTrailer trailer = RaftTrailer.parseFrom(message.getUnknownFields().toByteArray());
    return trailer.hasIdentity() ? trailer.getIdentity() : null;
  }

  private static void writeTrailer(RaftIdentity identity, OutputStream output) throws IOException {
    RaftTrailer.newBuilder().setIdentity(identity).build().writeTo(output);
  }

  private static LogEntryId getCandidateEntry(RequestVoteRequestProto request) {
    return new LogEntryId(
        request.getCandidateLastEntry().getTerm(), request.getCandidateLastEntry().getIndex());
  }

  private void checkCandidate(RequestVoteRequestProto request) throws RpcFailure {
    LogEntryId lastEntry = getCandidateEntry(request);
    if (!voteGuard.maySupport(lastEntry, request.getCandidateTerm(), request.getPreVote())) {
      throw new RpcFailure(
          "abstaining from the election of a candidate with %s in term %d"
              .formatted(lastEntry, request.getCandidateTerm()));
    }
  }

  private void checkLeader(long term) throws IOException {
    if (!voteGuard.isTermCurrent(term)) {
      throw new RpcFailure("the other controllers have not confirmed term " + term);
    }
    peerGuard.recordLeaderTerm(term);
  }

  /**
   * Returns whether this controller has committed an entry as the leader, and a majority has taken
   * a recent request of its term. Ratis still reports a leader that resumes after a pause as ready.
   */
  private boolean leadsMajority() {
    RaftMember raft = member;
    long term = raft == null ? 0 : raft.getLeaderTerm();
    if (raft == null || term == 0) {
      return false;
    }
    Set<String> members = raft.getMembers();
    long nowNanos = System.nanoTime();
    return members.stream()
            .map(confirmationsByFollower::get)
            .filter(
                confirmation ->
                    confirmation != null
                        && confirmation.term() == term
                        && nowNanos - confirmation.sentAtNanos() < MAX_CONFIRMATION_AGE.toNanos())
            .count()
        >= members.size() / 2;
  }

  private byte[] sendRequest(int kind, RaftRpcRequestProto header, MessageLite request)
      throws IOException {
    String name = header.getReplyId().toStringUtf8();
    String address = controllers.getAddresses().get(name);
    if (address == null) {
      throw new RpcFailure("the address of controller [" + name + "] is unknown");
    }
    var output = new ByteArrayOutputStream(request.getSerializedSize() + 128);
    output.write(kind);
    request.writeTo(output);
    writeTrailer(
        peerGuard.getIdentity().toBuilder()
            .setLeadsMajority(leadsMajority())
            .setReliesOnTrust(
                request instanceof RequestVoteRequestProto vote
                    && voteGuard.isTrustUnused(getCandidateEntry(vote)))
            .build(),
        output);
    try {
      return transport.request(address, Action.RAFT, output.toByteArray(), TIMEOUT).get();
    } catch (ExecutionException failure) {
      throw new RpcFailure("request to [" + name + "] failed: " + failure.getMessage());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for [" + name + "]");
    }
  }

  /** A follower's reply in {@code term} to a request that was sent at {@code sentAtNanos}. */
  private record Confirmation(long term, long sentAtNanos) {}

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
