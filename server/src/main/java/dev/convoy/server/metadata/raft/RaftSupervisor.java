package dev.convoy.server.metadata.raft;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.RaftBootMessage;
import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftMemberStatus;
import dev.convoy.model.proto.RaftRevival;
import dev.convoy.model.proto.RaftStopRecord;
import dev.convoy.protocol.controller.raft.RaftIdentities;
import dev.convoy.protocol.controller.raft.RaftIdentities.Relation;
import dev.convoy.protocol.controller.raft.VoteGuard;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.server.config.ConfigException;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.ControllerDirectory;
import dev.convoy.server.metadata.raft.RaftDirectory.RaftGroupInfo;
import dev.convoy.server.metadata.raft.RaftFileAccess.UnreadableFileException;
import dev.convoy.server.metadata.raft.RaftMember.StoredPosition;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.storage.BirthMarker;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and stops this controller's {@link RaftMember}.
 *
 * <p>A controller without Raft files first learns its group from the others. After a disk error the
 * member boots again inside the running process, so the node keeps serving its shards. Files are
 * moved aside only on evidence of damage. After any other failure, the start is repeated.
 */
public final class RaftSupervisor implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftSupervisor.class);
  private static final long RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A file that cannot be read for this long counts as damaged. */
  private static final long MAX_READ_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long MAX_UNREPORTED_ELECTION_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final Duration STOP_ANNOUNCEMENT_TIMEOUT = Duration.ofMillis(500);
  private static final Duration STOP_WITNESS_TIMEOUT = Duration.ofMillis(2500);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String nodeName;
  private final ControllerDirectory controllers;
  private final Transport transport;
  private final NodeExecutors executors;
  private final StateHistory history;
  private final Runnable leaderReadyListener;
  private final RaftDirectory directory;
  private final BirthMarker birthMarker;
  private volatile boolean hasCopiedFiles;
  private volatile Boot boot;
  private volatile @Nullable RaftMember member;
  private volatile @Nullable String startFailure;
  private long nextStartNanos = System.nanoTime();
  private @Nullable Long firstReadFailureNanos;

  /** When the member last knew a leader, abstained, or did not run. */
  private volatile long electionStartNanos = System.nanoTime();

  /** Throws if the Raft files cannot be used and no retry would change that. */
  public RaftSupervisor(
      NodeConfig config,
      String diskClusterUuid,
      ControllerDirectory controllers,
      Transport transport,
      StateHistory history,
      NodeExecutors executors,
      Runnable leaderReadyListener)
      throws IOException {
    this.executors = executors;
    this.nodeName = config.nodeName();
    this.controllers = controllers;
    this.transport = transport;
    this.history = history;
    this.leaderReadyListener = leaderReadyListener;
    directory = new RaftDirectory(config, diskClusterUuid, controllers.getConfiguredNames());
    boot = new Boot(nodeName, directory);
    birthMarker = new BirthMarker(directory.getRoot());
    try {
      hasCopiedFiles = birthMarker.isCopy();
      startIfWritable();
    } catch (IOException failure) {
      directory.close();
      throw failure;
    }
  }

  /** Returns the member while it runs. */
  public @Nullable RaftMember findMember() {
    RaftMember current = member;
    return current != null && current.isRunning() ? current : null;
  }

  /** Returns why this controller takes no part in Raft, or null if it does. */
  public @Nullable String findProblem() {
    RaftMember current = findMember();
    if (current == null || !boot.voteGuard.isPollComplete()) {
      for (Map.Entry<String, ControllerStatus> peer : boot.statusesByPeer.entrySet()) {
        if (isOfOtherCluster(peer.getValue())) {
          return "the controller's disk belongs to the cluster with UUID [%s], but that of [%s] to [%s]"
              .formatted(
                  directory.getIdentity().getClusterUuid(),
                  peer.getKey(),
                  peer.getValue().getMember().getIdentity().getClusterUuid());
        }
      }
    }
    if (current == null) {
      return Objects.requireNonNullElse(
          startFailure, "the controller waits for the other controllers to name their Raft group");
    }
    if (!current.getMembers().contains(nodeName)) {
      return "the node is configured as a controller, but is not among the Raft members "
          + current.getMembers();
    }
    VoteGuard guard = current.getVoteGuard();
    if (!guard.isPollComplete()) {
      return guard.describeAbstention();
    }
    LogEntryId lastEntry = current.getLastEntry();
    String problem = guard.describeRefusedVote(lastEntry);
    if (problem != null || !current.getLeaderName().isEmpty()) {
      return problem;
    }
    problem = guard.describeMissingEntry(lastEntry);
    return problem == null && System.nanoTime() - electionStartNanos > MAX_UNREPORTED_ELECTION_NANOS
        ? "no Raft leader is elected; that needs a majority of the controllers %s without another [problem]"
            .formatted(current.getMembers())
        : problem;
  }

  /** Returns a problem if this only member is also a member of another cluster, or null. */
  public @Nullable String findForeignMembership() {
    for (Map.Entry<String, ControllerStatus> peer : boot.statusesByPeer.entrySet()) {
      RaftMemberStatus status = peer.getValue().getMember();
      if (isOfOtherCluster(peer.getValue())
          && status.getMembersList().contains(nodeName)
          && isOnlyMember()) {
        return "the controller leads a cluster of its own, but [%s] lists it as a member of the cluster with UUID [%s]"
            .formatted(peer.getKey(), status.getIdentity().getClusterUuid());
      }
    }
    return null;
  }

  /** Returns the response to a probe, or null if the log exists but cannot be read now. */
  public ControllerStatus.@Nullable Builder describeLog() {
    RaftMember current = findMember();
    if (current == null && !boot.isDirectoryEmpty) {
      return null;
    }
    LogEntryId lastEntry = current == null ? LogEntryId.NONE : current.getLastEntry();
    ControllerStatus.Builder status =
        ControllerStatus.newBuilder()
            .setHasCopiedFiles(hasCopiedFiles)
            .setLastLogTerm(lastEntry.term())
            .setLastLogIndex(lastEntry.index());
    RaftMemberStatus.Builder description =
        status
            .getMemberBuilder()
            .setIdentity(directory.getIdentity())
            .setDiskId(directory.getDiskId())
            .setProblem(Objects.requireNonNullElse(findProblem(), ""));
    LogEntryId lostEntry = directory.findLostEntry();
    if (lostEntry != null) {
      description.setLostEntry(lostEntry.toProto());
    }
    if (current != null) {
      status.setRaftTerm(current.getTerm());
      Set<String> members = current.getMembers();
      description
          .setIsMembershipUncommitted(members.contains(nodeName) && !directory.isCommittedMember())
          .setGroupUuid(current.getGroupUuid().toString())
          .addAllMembers(members)
          .setIsLeader(current.getLeaderTerm() != 0);
    }
    return status;
  }

  /** Lets the current boot vote without further answers, on an operator's word. */
  public void trustDisk() {
    LOGGER.warn("an operator has declared this controller's Raft log current");
    RaftMember current = findMember();
    boot.voteGuard.trustDisk(current == null ? LogEntryId.NONE : current.getLastEntry());
  }

  /** Call it once a leader has registered this node, and so has committed its boot. May block. */
  public void markFilesOriginal() {
    hasCopiedFiles = false;
    try {
      birthMarker.markOriginal();
    } catch (IOException failure) {
      LOGGER.warn("cannot write the birth marker in {}", directory.getRoot(), failure);
    }
  }

  /** Polls the other controllers, and starts the member if it does not run. May block on disk. */
  public synchronized void tick() {
    RaftMember current = member;
    if (current != null) {
      current.getElections().checkElectionThread(System.nanoTime());
    }
    try {
      if (current != null && !current.isRunning()) {
        closeFailedMember(current);
      } else if (current != null && isAbandoned(current)) {
        member = null;
        current.close();
        abandonFiles();
      } else if (current != null && !boot.voteGuard.isPollComplete()) {
        for (ControllerStatus status : boot.statusesByPeer.values()) {
          boot.peerGuard.admitPeer(findIdentity(status), false, current.getLastEntry());
        }
      } else if (current == null && System.nanoTime() - nextStartNanos >= 0) {
        startIfWritable();
      }
    } catch (IOException failure) {
      recordStartFailure(String.valueOf(failure.getMessage()));
    }

    current = findMember();
    boolean isElecting =
        current != null && boot.voteGuard.isPollComplete() && current.getLeaderName().isEmpty();
    if (!isElecting) {
      electionStartNanos = System.nanoTime();
    }
    if (current != null && directory.findLostEntry() != null) {
      directory.recordLastEntry(current.getLastEntry());
    }
    // Before the files are read, an answer could not be compared with their identity.
    if (current == null
        ? boot.isDirectoryEmpty || boot.isAwaitingPeers
        : !boot.voteGuard.isPollComplete()
            || isOnlyMember()
            || (isElecting && boot.voteGuard.isLogBehind(current.getLastEntry()))) {
      pollControllers(boot);
    }
  }

  /** Returns whether this controller sees no other member. Its disk may predate the others. */
  public boolean isOnlyMember() {
    RaftMember current = findMember();
    return current != null && isOnlyMember(current.getMembers());
  }

  private boolean isAbandoned(RaftMember current) {
    // A follower that copies the log passes through the members of its first entries.
    return boot.peerGuard.isAbandoned()
        || (hasGroupGrown(current.getGroupUuid())
            && current.getLeaderTerm() != 0
            && isOnlyMember(current.getMembers()));
  }

  @Override
  public synchronized void close() throws IOException {
    try (directory) {
      RaftMember current = member;
      member = null;
      if (current != null) {
        boolean isLogCurrent =
            current.isRunning()
                && boot.voteGuard.isLogCurrent(current.getTerm(), current.getLastEntry());
        current.close();
        if (isLogCurrent) {
          recordCleanStop(current);
        }
      }
    }
  }

  /**
   * The boot continues if its poll was complete, since the process has seen all that its disk has
   * taken. An operator's word does not outlast the member.
   */
  private void closeFailedMember(RaftMember failed) throws IOException {
    Boot previous = boot;
    member = null;
    boot = new Boot(nodeName, directory);
    CorruptDataException corruption = failed.findCorruption();
    recordStartFailure(
        corruption == null
            ? "Raft stopped after the error in the node's log"
            : String.valueOf(corruption.getMessage()));
    failed.close();
    if (corruption != null && !isOnlyMember(failed.getMembers())) {
      quarantineFiles(corruption);
    } else if (previous.voteGuard.isPollComplete() && !previous.voteGuard.isDiskTrusted()) {
      previous.storedPosition = failed.getStoredPosition();
      boot = previous;
    }
  }

  private void startIfWritable() throws IOException {
    boolean hasNoFiles = boot.isDirectoryEmpty;
    boolean hasOnlyLog = boot.isAwaitingPeers || controllers.getAddresses().size() == 1;
    try {
      startMember();
      firstReadFailureNanos = null;
    } catch (IOException | RuntimeException failure) {
      if (boot.storedPosition == null) {
        boot = new Boot(nodeName, directory);
      }
      boolean isDamaged = recordDamage(failure);
      try {
        directory.checkWritable();
      } catch (IOException writeFailure) {
        recordStartFailure("cannot write to " + directory.getRoot() + ": " + writeFailure);
        return;
      }
      String description =
          "cannot use the Raft files in %s: %s"
              .formatted(directory.getRoot(), listCauses(failure).toList().getLast());
      if (hasNoFiles || hasOnlyLog || needsOperator(failure)) {
        throw new IOException(description, failure);
      } else if (isDamaged) {
        quarantineFiles(failure);
      } else {
        recordStartFailure(description);
      }
    }
  }

  /** Returns whether {@code failure}, together with the preceding ones, shows damaged files. */
  private boolean recordDamage(Exception failure) {
    if (listCauses(failure).noneMatch(UnreadableFileException.class::isInstance)) {
      firstReadFailureNanos = null;
      return listCauses(failure).anyMatch(CorruptDataException.class::isInstance);
    }
    long nowNanos = System.nanoTime();
    firstReadFailureNanos = Objects.requireNonNullElse(firstReadFailureNanos, nowNanos);
    return nowNanos - firstReadFailureNanos > MAX_READ_FAILURE_NANOS;
  }

  private void quarantineFiles(Exception evidence) throws IOException {
    boot = new Boot(nodeName, directory);
    LOGGER.error(
        "moved the Raft files to {}; copying the metadata from the other controllers",
        directory.quarantineFiles(),
        evidence);
  }

  private void startMember() throws IOException {
    RaftGroupInfo stored = directory.findGroup();
    if (stored == null && boot.storedPosition != null) {
      boot = new Boot(nodeName, directory);
    }
    // The only member needs no votes, so its poll has to precede Ratis.
    if (stored != null && isOnlyMember(stored.members())) {
      if (hasGroupGrown(stored.uuid()) && !hasLoggedOtherMembers(stored)) {
        abandonFiles();
        return;
      }
      Set<String> silentPeers = new TreeSet<>(controllers.getAddresses().keySet());
      silentPeers.remove(nodeName);
      silentPeers.removeAll(boot.statusesByPeer.keySet());
      if (!silentPeers.isEmpty() && !boot.voteGuard.isDiskTrusted()) {
        boot.isAwaitingPeers = true;
        startFailure =
            "the Raft files name no other member; the controller waits until the controllers %s have answered, or for POST /_cluster/controllers/_trust_local_log?accept_data_loss=true"
                .formatted(silentPeers);
        return;
      }
    }
    String clusterUuid = directory.getIdentity().getClusterUuid();
    if (stored == null && !clusterUuid.isEmpty()) {
      // A new group would create another cluster, in which this disk cannot register.
      if (controllers.getAddresses().size() == 1) {
        throw new IOException(describeMissingFiles(clusterUuid));
      }
      boot.voteGuard.requireExistingLog();
    }
    directory.loadDiskId();
    boot.voteGuard.recordInitialDisks(directory.getInitialDiskIds());
    RaftGroupInfo group = stored != null ? stored : discoverGroup();
    boot.isDirectoryEmpty = group == null;
    if (group == null) {
      startFailure = null;
      return;
    }
    directory.checkWritable();
    RaftRecovery recovery = directory.checkFiles(group.uuid());
    if (isOnlyMember(recovery.getMembers(group.members()))) {
      checkOnlyLog(recovery);
    }
    if (!boot.isContinuedBy(recovery)) {
      boot = new Boot(nodeName, directory);
      return;
    }
    if (directory.hasQuarantinedFiles()) {
      boot.voteGuard.requireExistingLog();
    }
    RaftStopRecord stop = directory.takeStopRecord();
    boot.peerGuard.loadProposedRevival();
    var rpc = new RaftRpc(transport, controllers, boot.voteGuard, boot.peerGuard, executors);
    var started =
        new RaftMember(nodeName, directory, group, recovery, rpc, boot.voteGuard, history);
    started.setLeaderReadyListener(leaderReadyListener);
    if (boot.storedPosition == null) {
      boot.voteGuard.recordLocalLog(
          directory.getIdentity(),
          started.getMembers(),
          started.getTerm(),
          started.getLastEntry(),
          stop);
    }
    rpc.attachMember(started);
    startFailure = null;
    member = started;
  }

  /** The members file follows the applied entries, so after a crash it can lag behind the log. */
  private boolean hasLoggedOtherMembers(RaftGroupInfo group) throws IOException {
    try {
      return !isOnlyMember(directory.checkFiles(group.uuid()).getMembers(group.members()));
    } catch (CorruptDataException _) {
      return false;
    }
  }

  /** No other controller holds the entries that the only member has lost. */
  private void checkOnlyLog(RaftRecovery recovery) {
    String clusterUuid = directory.getIdentity().getClusterUuid();
    if (recovery.getLastEntry().index() < 0 && !clusterUuid.isEmpty()) {
      throw new CorruptDataException(describeMissingFiles(clusterUuid));
    }
    LogEntryId lostEntry = recovery.findLostEntry();
    // A backup of a running controller can have copied the marker after the log.
    if (lostEntry != null && !hasCopiedFiles) {
      throw new CorruptDataException(
          "the Raft log ends at index %d, but was synced up to %d; restore it, or delete %s to accept the loss"
              .formatted(
                  recovery.getLastEntry().index(), lostEntry.index(), directory.getMarkerFile()));
    }
  }

  private static String describeMissingFiles(String clusterUuid) {
    return "the files of the cluster with UUID [%s] are missing; restore them, or empty data_dir"
        .formatted(clusterUuid);
  }

  /** Returns the group to join or to found, or null while another controller may have one. */
  private @Nullable RaftGroupInfo discoverGroup() {
    List<ControllerStatus> statuses =
        boot.statusesByPeer.values().stream()
            .filter(status -> !isDataNode(status) && !isOfOtherCluster(status))
            .toList();
    for (ControllerStatus status : statuses) {
      if (!status.getMember().getGroupUuid().isEmpty()) {
        return new RaftGroupInfo(
            UUID.fromString(status.getMember().getGroupUuid()),
            Set.copyOf(status.getMember().getMembersList()));
      }
    }
    // The first release names no group, and cannot change its controllers.
    return statuses.stream().anyMatch(status -> !status.hasMember())
            || statuses.size() + 1 == controllers.getAddresses().size()
        ? directory.getConfiguredGroup()
        : null;
  }

  /**
   * Returns whether a peer is a committed member of the group, in which this controller sees only
   * itself. That commit needed this controller, so its disk is an old one.
   */
  private boolean hasGroupGrown(UUID groupUuid) {
    return boot.statusesByPeer.entrySet().stream()
        .anyMatch(
            peer ->
                peer.getValue().getMember().getGroupUuid().equals(groupUuid.toString())
                    && peer.getValue().getMember().getMembersList().contains(peer.getKey())
                    && !peer.getValue().getMember().getIsMembershipUncommitted()
                    && peer.getValue().getLastLogIndex() >= 0
                    && !isOfOtherCluster(peer.getValue()));
  }

  private boolean isOnlyMember(Set<String> members) {
    return members.equals(Set.of(nodeName));
  }

  private boolean isOfOtherCluster(ControllerStatus status) {
    return boot.peerGuard.findRelation(findIdentity(status), LogEntryId.NONE)
        == Relation.OTHER_CLUSTER;
  }

  private static boolean isDataNode(ControllerStatus status) {
    return status.equals(ControllerStatus.getDefaultInstance());
  }

  private static @Nullable RaftIdentity findIdentity(ControllerStatus status) {
    return status.getMember().hasIdentity() ? status.getMember().getIdentity() : null;
  }

  private void abandonFiles() throws IOException {
    boot = new Boot(nodeName, directory);
    boot.voteGuard.requireExistingLog();
    LOGGER.error(
        "the other controllers continue another history; moved the Raft files to {}",
        directory.abandonFiles());
  }

  private void pollControllers(Boot current) {
    sendToPeers(current.voteGuard.createPollMessage(current.id))
        .forEach(
            (name, response) ->
                Async.addCallbacks(
                    response,
                    status -> recordAnswer(current, name, status),
                    _ -> current.voteGuard.recordSilentPeer(name)));
  }

  /** An answer counts for the poll only as far as its log belongs to the local history. */
  private void recordAnswer(Boot current, String name, ControllerStatus status) {
    current.statusesByPeer.put(name, status);
    directory.recordInitialDiskIds(
        VoteGuard.listInitialDiskIds(
            directory.getIdentity(),
            current.statusesByPeer.values(),
            controllers.getAddresses().size() - 1));
    RaftMember raft = findMember();
    if (raft != null
        && status.getMember().getMembersList().equals(List.of(name))
        && raft.getMembers().containsAll(List.of(name, nodeName))
        && directory.isCommittedMember()) {
      // The peer's disk predates this member. The peer answers again once it has replaced it.
      return;
    }
    Relation relation = current.peerGuard.findRelation(findIdentity(status), LogEntryId.NONE);
    if (relation == Relation.SAME) {
      current.voteGuard.recordPeer(name, status);
    } else if (relation == Relation.PEER_OUTDATED) {
      ControllerStatus.Builder outdated =
          status.toBuilder().clearRaftTerm().clearLastLogTerm().setLastLogIndex(-1);
      if (status.getLastLogIndex() >= 0) {
        outdated.getMemberBuilder().setLostEntry(LogEntryId.NONE.toProto());
      }
      current.voteGuard.recordPeer(name, outdated.build());
    } else if (relation == Relation.LOCAL_OUTDATED && raft != null) {
      RaftRevival revival = status.getMember().getIdentity().getRevival();
      if (RaftIdentities.isPeerSuperseded(
          directory.getIdentity().getRevival(),
          raft.getLastEntry(),
          revival,
          LogEntryId.fromStatus(status))) {
        current.voteGuard.recordPeer(
            name,
            status.toBuilder()
                .setLastLogTerm(revival.getBaseTerm())
                .setLastLogIndex(revival.getBaseIndex())
                .build());
      }
    }
  }

  private void recordCleanStop(RaftMember stopped) throws IOException {
    long stopId = RANDOM.nextLong(1, Long.MAX_VALUE);

    Map<String, CompletableFuture<ControllerStatus>> responses =
        sendToPeers(RaftBootMessage.newBuilder().setStopId(stopId).build());
    CompletableFuture<Boolean> completion =
        CompletableFuture.allOf(responses.values().toArray(CompletableFuture<?>[]::new))
            .handle((_, _) -> true);
    completion
        .copy()
        .completeOnTimeout(false, STOP_ANNOUNCEMENT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    RaftStopRecord stop = createStopRecord(stopId, stopped, responses);
    if (stop == null) {
      // Without a record, the next boot must wait for a controller that is down.
      completion
          .completeOnTimeout(false, STOP_WITNESS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
      stop = createStopRecord(stopId, stopped, responses);
    }
    if (stop != null) {
      directory.writeStopRecord(stop);
    }
  }

  private static @Nullable RaftStopRecord createStopRecord(
      long stopId, RaftMember stopped, Map<String, CompletableFuture<ControllerStatus>> responses) {
    List<String> informedPeers =
        responses.entrySet().stream()
            .filter(entry -> entry.getValue().state() == Future.State.SUCCESS)
            .map(Map.Entry::getKey)
            .toList();
    return VoteGuard.createStopRecord(
        stopId, stopped.getMembers(), stopped.getTerm(), stopped.getLastEntry(), informedPeers);
  }

  private Map<String, CompletableFuture<ControllerStatus>> sendToPeers(RaftBootMessage message) {
    ControllerHeartbeat probe = ControllerHeartbeat.newBuilder().setBoot(message).build();
    Map<String, CompletableFuture<ControllerStatus>> responses = new TreeMap<>();
    controllers
        .getAddresses()
        .forEach(
            (name, address) -> {
              if (!name.equals(nodeName)) {
                responses.put(name, NodeProber.sendProbe(transport, address, probe));
              }
            });
    return responses;
  }

  private void recordStartFailure(String description) {
    if (!description.equals(startFailure)) {
      LOGGER.error("{}; starting Raft again every second", description);
    }
    startFailure = description;
    nextStartNanos = System.nanoTime() + RESTART_DELAY_NANOS;
  }

  private static Stream<Throwable> listCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }

  /** Returns whether {@code failure} is one that a repeated start does not end. */
  private static boolean needsOperator(Throwable failure) {
    return listCauses(failure)
        .anyMatch(
            cause ->
                cause instanceof UnsupportedFormatException
                    || cause instanceof ConfigException
                    || cause instanceof AccessDeniedException
                    || cause instanceof VirtualMachineError);
  }

  /** One attempt to take part in Raft, and what the other controllers have answered to it. */
  private static final class Boot {
    final long id = RANDOM.nextLong(1, Long.MAX_VALUE);
    final Map<String, ControllerStatus> statusesByPeer = new ConcurrentHashMap<>();
    final VoteGuard voteGuard;
    final RaftPeerGuard peerGuard;

    volatile boolean isDirectoryEmpty;
    boolean isAwaitingPeers;

    /** What the last member of this boot had stored when it failed. Null if none has. */
    @Nullable StoredPosition storedPosition;

    Boot(String nodeName, RaftDirectory directory) {
      voteGuard = new VoteGuard(nodeName);
      peerGuard = new RaftPeerGuard(directory, voteGuard);
    }

    /** Returns false if the files lack something that a member of this boot has stored. */
    boolean isContinuedBy(RaftRecovery files) {
      return storedPosition == null
          || (files.getTerm() >= storedPosition.term()
              && files.getLastEntry().index() >= storedPosition.index());
    }
  }
}
