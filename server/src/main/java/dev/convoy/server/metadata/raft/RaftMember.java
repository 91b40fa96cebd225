package dev.convoy.server.metadata.raft;

import dev.convoy.model.ClusterState;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.MetadataEntry;
import dev.convoy.protocol.controller.raft.VoteGuard;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.server.copy.FailStop;
import dev.convoy.server.metadata.raft.RaftDirectory.RaftGroupInfo;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This controller's Ratis server. */
public final class RaftMember implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);

  /**
   * These bound the detection of a silent leader, and must exceed the collection pauses of a
   * saturated node. A dead process is replaced without waiting.
   */
  private static final int MIN_ELECTION_TIMEOUT_MILLIS = 1_500;

  private static final int MAX_ELECTION_TIMEOUT_MILLIS = 2_200;

  /** These apply until the member has known a leader. */
  private static final int MIN_FIRST_ELECTION_TIMEOUT_MILLIS = 600;

  private static final int MAX_FIRST_ELECTION_TIMEOUT_MILLIS = 900;
  private static final int RETRY_DELAY_MILLIS = 100;
  private static final int ENTRIES_PER_SNAPSHOT = 4_096;
  private static final int MAX_FOLLOWER_SILENCE_MILLIS = 3_000;
  private static final int MAX_FOLLOWER_LAG_ENTRIES = 200;
  private static final int COMMIT_POLL_INTERVAL_MILLIS = 100;
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CLOSE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration APPLY_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration MAX_DISK_LAG = Duration.ofSeconds(3);
  private static final Duration TRANSFER_WAIT = Duration.ofSeconds(1);
  private static final Duration SNAPSHOT_CHECK_INTERVAL = Duration.ofSeconds(5);

  private final RaftRpc rpc;
  private final RaftDirectory directory;
  private final RaftSnapshots snapshots;
  private final RaftFileSync fileSync;
  private final RaftElections elections;
  private final Set<String> initialMembers;

  private final RaftServer server;
  private final RaftServer.Division division;
  private final MetadataStateMachine stateMachine;
  private final VoteGuard voteGuard;
  private final RaftGroupId groupId;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong lastCallId = new AtomicLong();
  private final AtomicBoolean isChangingMembers = new AtomicBoolean();
  private volatile @Nullable LogEntryId lastEntryAtClose;
  private long nextSnapshotCheckNanos = System.nanoTime();

  /** Starts the server on the files of {@code group}, which {@code recovery} has checked. */
  RaftMember(
      String nodeName,
      RaftDirectory directory,
      RaftGroupInfo group,
      RaftRecovery recovery,
      RaftRpc rpc,
      VoteGuard voteGuard,
      StateHistory history)
      throws IOException {
    this.rpc = rpc;
    this.directory = directory;
    this.voteGuard = voteGuard;
    groupId = RaftGroupId.valueOf(group.uuid());
    snapshots = directory.getSnapshots(group.uuid());
    history.reset(ClusterState.EMPTY, 0);
    var parameters = new Parameters();
    parameters.put(TransportRpcType.FACTORY_PARAMETER, rpc, ServerFactory.class);
    initialMembers = group.members();
    // Ratis requires an empty group of a server that waits to be added.
    List<RaftPeer> peers = initialMembers.contains(nodeName) ? toPeers(initialMembers) : List.of();
    fileSync = directory.prepareGroup(group, recovery);
    stateMachine =
        new MetadataStateMachine(
            history,
            snapshots,
            fileSync,
            members -> directory.writeMembers(group.uuid(), members),
            directory::writeCluster);
    RaftServer created = null;
    try {
      created =
          RaftServer.newBuilder()
              .setServerId(RaftPeerId.valueOf(nodeName))
              .setGroup(RaftGroup.valueOf(groupId, peers))
              .setStateMachine(stateMachine)
              .setProperties(createProperties(directory.getRoot(), group.members().size()))
              .setParameters(parameters)
              .setOption(RaftStorage.StartupOption.RECOVER)
              .build();
      created.start();
      division = created.getDivision(groupId);
    } catch (IOException | RuntimeException failure) {
      IOUtils.closeWhileHandlingException(created, fileSync);
      throw failure;
    }
    server = created;
    elections = new RaftElections(server, division, fileSync);
  }

  /** Returns whether the metadata has no change since the latest revival, and so lacks its boot. */
  public boolean isRevivalPending() {
    return stateMachine.getLastChangeTerm() < directory.getIdentity().getRevival().getTerm();
  }

  RaftElections getElections() {
    return elections;
  }

  /** Returns once an installed snapshot and the names of the log's files are durable. */
  InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    if (request.getSnapshotChunk().getRequestIndex() == 0) {
      snapshots.deleteReceivedFiles();
    }
    InstallSnapshotReplyProto reply = server.installSnapshot(request);
    if (request.getSnapshotChunk().getDone()) {
      fileSync.syncDirectories();
    }
    return reply;
  }

  /** Writes a new snapshot if the latest fails its digest. Reads it at most every few seconds. */
  synchronized void replaceSnapshotIfDamaged() throws IOException {
    if (System.nanoTime() - nextSnapshotCheckNanos < 0) {
      return;
    }
    nextSnapshotCheckNanos = System.nanoTime() + SNAPSHOT_CHECK_INTERVAL.toNanos();
    try {
      snapshots.readLatest();
    } catch (IOException | CorruptDataException damage) {
      LOGGER.error("replacing the Raft snapshot: {}", damage.toString());
      server.snapshotManagement(
          SnapshotManagementRequest.newCreate(
              clientId,
              server.getId(),
              groupId,
              lastCallId.incrementAndGet(),
              SNAPSHOT_CHECK_INTERVAL.toMillis(),
              /* creationGap= */ 1));
    }
  }

  /** Ratis stops by itself after a disk error. */
  boolean isRunning() {
    return division.getInfo().isAlive() && !stateMachine.hasLogFailed() && !elections.hasFailed();
  }

  /** Returns the evidence of damaged files that has stopped this member, or null. */
  @Nullable CorruptDataException findCorruption() {
    return stateMachine.findCorruption();
  }

  /** Returns how far the files must reach after {@link #close}, unless they were replaced. */
  StoredPosition getStoredPosition() throws IOException {
    return new StoredPosition(elections.getStoredTerm(), division.getRaftLog().getFlushIndex());
  }

  public CompletableFuture<byte[]> handleRequest(byte[] payload) {
    return rpc.handleRequest(payload);
  }

  UUID getGroupUuid() {
    return groupId.getUuid();
  }

  /** Returns the voting members by name. During a change, these are the old and the new ones. */
  public Set<String> getMembers() {
    Collection<RaftPeer> peers = division.getRaftConf().getAllPeers();
    return peers.isEmpty()
        ? initialMembers
        : peers.stream()
            .map(peer -> peer.getId().toString())
            .collect(Collectors.toCollection(TreeSet::new));
  }

  /** On the leader, starts a change to {@code members}. The caller repeats it until it succeeds. */
  public void changeMembers(Set<String> members) {
    if (members.equals(getMembers()) || !isChangingMembers.compareAndSet(false, true)) {
      return;
    }
    var request =
        new SetConfigurationRequest(
            clientId, server.getId(), groupId, lastCallId.incrementAndGet(), toPeers(members));
    Thread.startVirtualThread(
        () -> {
          try {
            RaftClientReply reply = server.setConfiguration(request);
            if (!reply.isSuccess()) {
              throw reply.getException();
            }
            LOGGER.info("the controllers are now {}", members);
          } catch (IOException failure) {
            LOGGER.warn("cannot change the controllers to {} yet: {}", members, failure.toString());
          } finally {
            isChangingMembers.set(false);
          }
        });
  }

  /** On the leader, returns the members that do not answer or are far behind. */
  public List<String> listLaggingFollowers() {
    long minCommitIndex = division.getRaftLog().getLastCommittedIndex() - MAX_FOLLOWER_LAG_ENTRIES;
    Set<String> members = getMembers();
    return Stream.concat(
            division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .filter(
                    follower -> follower.getLastRpcElapsedTimeMs() > MAX_FOLLOWER_SILENCE_MILLIS)
                .map(ServerRpcProto::getId),
            division.getCommitInfos().stream()
                .filter(info -> info.getCommitIndex() < minCommitIndex)
                .map(CommitInfoProto::getServer))
        .map(peer -> peer.getId().toStringUtf8())
        .filter(members::contains)
        .distinct()
        .sorted()
        .toList();
  }

  void setLeaderReadyListener(Runnable listener) {
    stateMachine.setLeaderReadyListener(listener);
  }

  public VoteGuard getVoteGuard() {
    return voteGuard;
  }

  public @Nullable CommandResult findResult(String commandId) {
    return stateMachine.findResult(commandId);
  }

  public long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  /** Returns the term in which this member leads and has applied every earlier entry, or 0. */
  public long getLeaderTerm() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    return info.isLeaderReady() && info.getCurrentTerm() == term ? term : 0;
  }

  /** Returns the leader's node name, or the empty string if it is unknown. */
  public String getLeaderName() {
    return Objects.toString(division.getInfo().getLeaderId(), "");
  }

  /** After {@link #close}, returns the last entry from just before it. */
  LogEntryId getLastEntry() {
    LogEntryId finalEntry = lastEntryAtClose;
    if (finalEntry != null) {
      return finalEntry;
    }
    TermIndex entry =
        Objects.requireNonNullElse(
            division.getRaftLog().getLastEntryTermIndex(), stateMachine.getLastAppliedTermIndex());
    return new LogEntryId(entry.getTerm(), entry.getIndex());
  }

  /**
   * Returns {@code lastEntry}, or the entry before the uncommitted configuration entries with which
   * the log's last terms begin. Ratis appends one before a revival is stored, so its term does not
   * prove that the log holds the commits of earlier terms.
   */
  LogEntryId findRevivalBase(LogEntryId lastEntry) throws IOException {
    RaftLog log = division.getRaftLog();
    LogEntryId base = lastEntry;
    while (base.index() > Math.max(0, log.getLastCommittedIndex())) {
      LogEntryProto entry = log.get(base.index());
      TermIndex previous =
          Objects.requireNonNullElse(
              log.getTermIndex(base.index() - 1), stateMachine.getLastAppliedTermIndex());
      if (entry == null || !entry.hasConfigurationEntry() || previous.getTerm() >= base.term()) {
        break;
      }
      base = new LogEntryId(previous.getTerm(), previous.getIndex());
    }
    return base;
  }

  /**
   * Blocks until {@code entry} is applied here. After a failure its outcome is unknown.
   *
   * @param onDelay runs on the calling thread, ten times a second, while a commit takes longer
   */
  public void commit(MetadataEntry entry, Runnable onDelay)
      throws IOException, InterruptedException {
    Message outcome = Message.EMPTY;
    for (var part : stateMachine.encodeEntry(entry)) {
      outcome = commitBytes(ByteString.copyFrom(part.asReadOnlyByteBuffer()), onDelay);
    }
    if (!outcome.getContent().equals(MetadataStateMachine.APPLIED.getContent())) {
      throw new IOException("the entry of Raft term " + entry.getRaftTerm() + " was not applied");
    }
  }

  private Message commitBytes(ByteString bytes, Runnable onDelay)
      throws IOException, InterruptedException {
    CompletableFuture<RaftClientReply> pendingReply =
        server.submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(groupId)
                .setCallId(lastCallId.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(bytes))
                .build());
    RaftClientReply reply = waitForReply(pendingReply, onDelay);
    if (!reply.isSuccess()) {
      throw new IOException("Raft refused an entry: " + reply.getException(), reply.getException());
    }
    return reply.getMessage();
  }

  private RaftClientReply waitForReply(CompletableFuture<RaftClientReply> reply, Runnable onDelay)
      throws IOException, InterruptedException {
    long lagSinceNanos = System.nanoTime();
    boolean hasTriedTransfer = false;
    while (true) {
      try {
        return reply.get(COMMIT_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException stillPending) {
        onDelay.run();
        long nowNanos = System.nanoTime();
        if (!isBehindFollowers(
            division.getRaftLog().getFlushIndex(), division.getInfo().getFollowerMatchIndices())) {
          lagSinceNanos = nowNanos;
        } else if (nowNanos - lagSinceNanos
            > (hasTriedTransfer ? TRANSFER_WAIT : MAX_DISK_LAG).toNanos()) {
          lagSinceNanos = nowNanos;
          stepDown(hasTriedTransfer ? null : findLongestFollower());
          hasTriedTransfer = !hasTriedTransfer;
        }
      } catch (ExecutionException | CancellationException failure) {
        throw new IOException("Raft failed to commit an entry: " + failure.getMessage(), failure);
      }
    }
  }

  /**
   * Returns whether the followers alone are a majority that has stored more than this leader, so
   * that a successor would commit sooner. Disks that are all slow therefore cause no election.
   *
   * @param matchIndices null unless this member leads
   */
  static boolean isBehindFollowers(long flushIndex, long @Nullable [] matchIndices) {
    return matchIndices != null
        && Arrays.stream(matchIndices).filter(index -> index > flushIndex).count()
            > (matchIndices.length + 1) / 2;
  }

  /**
   * Returns null unless this member leads. Ratis lists the followers in the order of the indices.
   */
  private @Nullable String findLongestFollower() {
    List<ServerRpcProto> followers =
        division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
    long[] matchIndices = division.getInfo().getFollowerMatchIndices();
    return matchIndices == null || matchIndices.length != followers.size()
        ? null
        : IntStream.range(0, matchIndices.length)
            .boxed()
            .max(Comparator.comparingLong(index -> matchIndices[index]))
            .map(index -> followers.get(index).getId().getId().toStringUtf8())
            .orElse(null);
  }

  /**
   * Ratis commits nothing that the leader has not flushed, and keeps it as the leader anyway.
   * Without a {@code successor} an election timeout passes first, and this member may campaign
   * again.
   */
  private void stepDown(@Nullable String successor) throws IOException {
    LOGGER.warn(
        "giving up the Raft leadership: the followers' logs have been ahead of this disk for {} s",
        MAX_DISK_LAG.toSeconds());
    transferLeadership(successor);
  }

  /** Starts a transfer to {@code successor}, or to any member if it is null. It may fail. */
  public void transferLeadership(@Nullable String successor) throws IOException {
    var _ =
        server.transferLeadershipAsync(
            new TransferLeadershipRequest(
                clientId,
                server.getId(),
                groupId,
                lastCallId.incrementAndGet(),
                successor == null ? null : RaftPeerId.valueOf(successor),
                MAX_DISK_LAG.toMillis()));
  }

  public String getName() {
    return server.getId().toString();
  }

  /** Starts an election at once, as if {@code deadLeader} had transferred its leadership here. */
  void replaceLeader(String deadLeader) throws IOException {
    LogEntryId lastEntry = getLastEntry();
    elections.startElection(
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFromUtf8(deadLeader))
                    .setReplyId(server.getId().toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId)))
            .setLeaderLastEntry(TermIndex.valueOf(lastEntry.term(), lastEntry.index()).toProto())
            .build());
  }

  @Override
  public void close() throws IOException {
    // An entry can still commit after the wait. Only the end of the process stops Ratis then.
    try (fileSync;
        var _ =
            new CloseWatchdog(
                server, CLOSE_TIMEOUT, timeout -> FailStop.haltNode("closing Raft", timeout))) {
      waitUntilCommitsAreApplied();
      if (isRunning()) {
        lastEntryAtClose = getLastEntry();
      }
    }
  }

  /**
   * Ratis's close applies the remaining commits, and never ends if one of them fails, as a
   * configuration entry does on a full disk. A failure before the close stops the server instead.
   */
  private void waitUntilCommitsAreApplied() {
    long deadlineNanos = System.nanoTime() + APPLY_TIMEOUT.toNanos();
    while (division.getInfo().isAlive()
        && division.getInfo().getLastAppliedIndex() < division.getRaftLog().getLastCommittedIndex()
        && System.nanoTime() - deadlineNanos < 0
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(APPLY_POLL_INTERVAL.toNanos());
    }
  }

  private static RaftProperties createProperties(Path directory, int controllerCount) {
    var properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(MIN_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(MAX_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.Rpc.setSleepTime(properties, toDuration(RETRY_DELAY_MILLIS));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(
        properties, toDuration(controllerCount == 1 ? 10 : MIN_FIRST_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
        properties, toDuration(controllerCount == 1 ? 20 : MAX_FIRST_ELECTION_TIMEOUT_MILLIS));
    // By default a former leader sits out 10 s, and a process paused for 60 s shuts Raft down.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toDuration(MAX_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    // See RaftFileSync.
    RaftServerConfigKeys.Log.StateMachineData.setSync(properties, false);
    // Persisting the commit index would cost a further write of the log per entry.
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

  private static List<RaftPeer> toPeers(Set<String> names) {
    return names.stream().sorted().map(name -> RaftPeer.newBuilder().setId(name).build()).toList();
  }

  /** The term in {@code raft-meta}, and the index of the last synced entry. */
  record StoredPosition(long term, long index) {}
}
