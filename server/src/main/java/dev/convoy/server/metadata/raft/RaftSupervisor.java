package dev.convoy.server.metadata.raft;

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
 * moved aside only if the disk takes writes and their format is known, since only then does a
 * failed start show corruption.
 */
public final class RaftSupervisor implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftSupervisor.class);
  private static final long RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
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
    return guard.isPollComplete()
        ? guard.describeRefusedVote(current.getLastEntry())
        : guard.describeAbstention();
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
    if (current != null) {
      status.setRaftTerm(current.getTerm());
      description
          .setGroupUuid(current.getGroupUuid().toString())
          .addAllMembers(current.getMembers())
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
    try {
      if (current != null && !current.isRunning()) {
        member = null;
        boot = new Boot(nodeName, directory);
        recordStartFailure("Raft stopped after the error in the node's log");
        current.close();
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

    // Before the files are read, an answer could not be compared with their identity.
    if (member == null
        ? boot.isDirectoryEmpty || boot.isAwaitingPeers
        : !boot.voteGuard.isPollComplete() || isOnlyMember()) {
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

  private void startIfWritable() throws IOException {
    boolean hasNoFiles = boot.isDirectoryEmpty;
    boolean hasOnlyLog = boot.isAwaitingPeers || controllers.getAddresses().size() == 1;
    try {
      startMember();
    } catch (IOException | RuntimeException failure) {
      boot = new Boot(nodeName, directory);
      try {
        directory.checkWritable();
      } catch (IOException writeFailure) {
        recordStartFailure("cannot write to " + directory.getRoot() + ": " + writeFailure);
        return;
      }
      if (hasNoFiles || hasOnlyLog || isIntact(failure)) {
        throw new IOException(
            "cannot use the Raft files in " + directory.getRoot() + ": " + failure, failure);
      }
      // Space may have been freed since the failure, so only a second one shows corruption.
      try {
        startMember();
      } catch (IOException | RuntimeException secondFailure) {
        boot = new Boot(nodeName, directory);
        directory.checkWritable();
        LOGGER.error(
            "moved the Raft files to {}; copying the metadata from the other controllers",
            directory.quarantineFiles(),
            secondFailure);
      }
    }
  }

  private void startMember() throws IOException {
    RaftGroupInfo stored = directory.findGroup();
    // The only member needs no votes, so its poll has to precede Ratis.
    if (stored != null && isOnlyMember(stored.members())) {
      if (hasGroupGrown(stored.uuid())) {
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
        throw new IOException(
            "the files of the cluster with UUID [%s] are missing; restore them, or empty data_dir"
                .formatted(clusterUuid));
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
    if (directory.hasQuarantinedFiles()) {
      boot.voteGuard.requireExistingLog();
    }
    RaftStopRecord stop = directory.takeStopRecord();
    boot.peerGuard.loadProposedRevival();
    var rpc = new RaftRpc(transport, controllers, boot.voteGuard, boot.peerGuard, executors);
    var started = new RaftMember(nodeName, directory, group, rpc, boot.voteGuard, history);
    started.setLeaderReadyListener(leaderReadyListener);
    boot.voteGuard.recordLocalLog(
        directory.getIdentity(),
        started.getMembers(),
        started.getTerm(),
        started.getLastEntry(),
        stop);
    rpc.attachMember(started);
    startFailure = null;
    member = started;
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

  /** Returns whether a peer is a member of the group, in which this controller sees only itself. */
  private boolean hasGroupGrown(UUID groupUuid) {
    return boot.statusesByPeer.entrySet().stream()
        .anyMatch(
            peer ->
                peer.getValue().getMember().getGroupUuid().equals(groupUuid.toString())
                    && peer.getValue().getMember().getMembersList().contains(peer.getKey())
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
                    response, status -> recordAnswer(current, name, status), _ -> {}));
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
        && raft.getMembers().containsAll(List.of(name, nodeName))) {
      // The peer's disk predates this member. The peer answers again once it has replaced it.
      return;
    }
    Relation relation = current.peerGuard.findRelation(findIdentity(status), LogEntryId.NONE);
    if (relation == Relation.SAME) {
      current.voteGuard.recordPeer(name, status);
    } else if (relation == Relation.PEER_OUTDATED) {
      current.voteGuard.recordPeer(
          name, status.toBuilder().clearRaftTerm().clearLastLogTerm().setLastLogIndex(-1).build());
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

  /** Returns whether {@code failure} has a cause other than damaged files. */
  private static boolean isIntact(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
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

    Boot(String nodeName, RaftDirectory directory) {
      voteGuard = new VoteGuard(nodeName);
      peerGuard = new RaftPeerGuard(directory, voteGuard);
    }
  }
}
