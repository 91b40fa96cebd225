package dev.convoy.server.metadata.raft;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The votes and terms of one Ratis server. It makes them durable, lets a new member vote, and finds
 * out that a failed write has ended the server's part in elections. Thread-safe.
 */
final class RaftElections {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftElections.class);
  private static final String ELECTION_THREAD_NAME = "-LeaderElection";

  /** Ratis sets the role before it starts the thread. */
  private static final long MAX_THREAD_ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftFileSync fileSync;

  /** Each of these calls stores the vote before it starts the election's thread. */
  private final AtomicInteger startingElectionCount = new AtomicInteger();

  private volatile boolean hasFailed;
  private boolean isThreadAbsent;
  private long threadAbsentSinceNanos;

  RaftElections(RaftServer server, RaftServer.Division division, RaftFileSync fileSync) {
    this.server = server;
    this.division = division;
    this.fileSync = fileSync;
  }

  /** Returns whether the server must be restarted. */
  boolean hasFailed() {
    return hasFailed;
  }

  long getStoredTerm() throws IOException {
    return getStoredVote().getTerm();
  }

  /**
   * Call it before sending a message that depends on this server's vote, or on its knowing {@code
   * term}. After a failed write, Ratis continues in a term that it has not stored.
   */
  void syncTerm(long term) throws IOException {
    // A candidate raises its term before it stores it, without blocking the handlers.
    if (getStoredTerm() < term && hasElectionThread()) {
      throw new RaftRpc.RpcFailure("term %d is not stored yet".formatted(term));
    }
    try {
      RaftStorageMetadata vote = getStoredVote();
      if (vote.getTerm() < term) {
        throw new IOException("term %d is not in raft-meta".formatted(term));
      }
      fileSync.syncVote(vote);
    } catch (IOException failure) {
      LOGGER.error("cannot store the Raft term: {}", failure.toString());
      hasFailed = true;
      throw failure;
    }
  }

  /** Returns once a granted vote is durable. */
  RequestVoteReplyProto handleVoteRequest(RequestVoteRequestProto request) throws IOException {
    if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
      enableVoting(request.getServerRequest());
    }
    RequestVoteReplyProto reply = server.requestVote(request);
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      syncTerm(request.getCandidateTerm());
    }
    return reply;
  }

  StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request)
      throws IOException {
    startingElectionCount.incrementAndGet();
    try {
      return server.startLeaderElection(request);
    } finally {
      startingElectionCount.decrementAndGet();
    }
  }

  /**
   * Call it periodically. If a candidate cannot store its vote, Ratis ends the election's thread
   * but keeps the role, which has no timer. A write that hangs leaves the thread alive.
   */
  synchronized void checkElectionThread(long nowNanos) {
    boolean wasAbsent = isThreadAbsent;
    isThreadAbsent =
        division.getInfo().isCandidate()
            && startingElectionCount.get() == 0
            && !hasElectionThread();
    if (!wasAbsent) {
      threadAbsentSinceNanos = nowNanos;
    } else if (isThreadAbsent && nowNanos - threadAbsentSinceNanos > MAX_THREAD_ABSENCE_NANOS) {
      LOGGER.error("the Raft election has ended with an error");
      hasFailed = true;
    }
  }

  /**
   * Ratis lets a new member vote only after a leader's message, but a candidate whose log adds that
   * member can need its vote. This passes it a heartbeat without entries, a commit or a new term.
   */
  private void enableVoting(RaftRpcRequestProto candidateHeader) throws IOException {
    RaftRpcRequestProto.Builder header = candidateHeader.toBuilder();
    RaftPeerId leader = division.getInfo().getLeaderId();
    if (leader != null) {
      header.setRequestorId(leader.toByteString());
    }
    server.appendEntries(
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(header)
            .setLeaderTerm(division.getInfo().getCurrentTerm())
            .setLeaderCommit(-1)
            .build());
  }

  private boolean hasElectionThread() {
    ThreadGroup group = division.getThreadGroup();
    var threads = new Thread[2 * group.activeCount() + 16];
    return Arrays.stream(threads, 0, group.enumerate(threads))
        .anyMatch(thread -> thread.getName().contains(ELECTION_THREAD_NAME));
  }

  /** Ratis caches what it has last written. */
  private RaftStorageMetadata getStoredVote() throws IOException {
    return division.getRaftStorage().getMetadataFile().getMetadata();
  }
}
