package dev.convoy.server.metadata;

import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.RaftBootMessage;
import dev.convoy.model.proto.RaftMemberStatus;
import dev.convoy.model.proto.RaftStopRecord;
import dev.convoy.protocol.controller.VoteGuard;
import dev.convoy.protocol.controller.VoteGuard.LogEntryId;
import dev.convoy.server.config.ConfigException;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.metadata.RaftDirectory.RaftGroupInfo;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
final class RaftSupervisor implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftSupervisor.class);
  private static final long RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration STOP_ANNOUNCEMENT_TIMEOUT = Duration.ofMillis(500);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String nodeName;
  private final String diskClusterUuid;
  private final ControllerDirectory controllers;
  private final Transport transport;
  private final NodeExecutors executors;
  private final StateHistory history;
  private final Runnable leaderReadyListener;
  private final RaftDirectory directory;
  private volatile Boot boot;
  private volatile @Nullable RaftMember member;
  private volatile @Nullable String startFailure;
  private long nextStartNanos = System.nanoTime();

  /** Throws if the Raft files cannot be used and no retry would change that. */
  RaftSupervisor(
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
    this.diskClusterUuid = diskClusterUuid;
    this.controllers = controllers;
    this.transport = transport;
    this.history = history;
    this.leaderReadyListener = leaderReadyListener;
    directory = new RaftDirectory(config, controllers.getConfiguredNames());
    boot = new Boot(nodeName);
    try {
      startIfWritable();
    } catch (IOException failure) {
      directory.close();
      throw failure;
    }
  }

  /** Returns the member while it runs. */
  @Nullable RaftMember findMember() {
    RaftMember current = member;
    return current != null && current.isRunning() ? current : null;
  }

  /** Returns why this controller takes no part in Raft, or null if it does. */
  @Nullable String findProblem() {
    RaftMember current = findMember();
    if (current == null) {
      return Objects.requireNonNullElse(
          startFailure, "the controller waits for the other controllers to name their Raft group");
    }
    return current.getMembers().contains(nodeName)
        ? current.getVoteGuard().describeAbstention()
        : "the node is configured as a controller, but is not among the Raft members "
            + current.getMembers();
  }

  /** Returns the response to a probe, or null if the log exists but cannot be read now. */
  ControllerStatus.@Nullable Builder describeLog() {
    RaftMember current = findMember();
    if (current == null && !boot.isDirectoryEmpty) {
      return null;
    }
    LogEntryId lastEntry = current == null ? LogEntryId.NONE : current.getLastEntry();
    ControllerStatus.Builder status =
        ControllerStatus.newBuilder()
            .setLastLogTerm(lastEntry.term())
            .setLastLogIndex(lastEntry.index());
    RaftMemberStatus.Builder description =
        status.getMemberBuilder().setProblem(Objects.requireNonNullElse(findProblem(), ""));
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
  void trustDisk() {
    LOGGER.warn("an operator has declared this controller's Raft log current");
    boot.voteGuard.trustDisk();
  }

  /** Polls the other controllers, and starts the member if it does not run. May block on disk. */
  synchronized void tick() {
    RaftMember current = member;
    try {
      if (current != null && !current.isRunning()) {
        member = null;
        boot = new Boot(nodeName);
        recordStartFailure("Raft stopped after the error in the node's log");
        current.close();
      } else if (current == null && System.nanoTime() - nextStartNanos >= 0) {
        startIfWritable();
      }
    } catch (IOException failure) {
      recordStartFailure(String.valueOf(failure.getMessage()));
    }
    if (member == null ? boot.isDirectoryEmpty : !boot.voteGuard.isPollComplete()) {
      pollControllers(boot);
    }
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
    try {
      startMember();
    } catch (IOException | RuntimeException failure) {
      boot = new Boot(nodeName);
      try {
        directory.checkWritable();
      } catch (IOException writeFailure) {
        recordStartFailure("cannot write to " + directory.getRoot() + ": " + writeFailure);
        return;
      }
      if (hasNoFiles || controllers.getAddresses().size() == 1 || isIntact(failure)) {
        throw new IOException(
            "cannot use the Raft files in " + directory.getRoot() + ": " + failure, failure);
      }
      // Space may have been freed since the failure, so only a second one shows corruption.
      try {
        startMember();
      } catch (IOException | RuntimeException secondFailure) {
        boot = new Boot(nodeName);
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
    if (stored == null && !diskClusterUuid.isEmpty()) {
      // A new group would create another cluster, in which this disk cannot register.
      if (controllers.getAddresses().size() == 1) {
        throw new IOException(
            "the files of the cluster with UUID [%s] are missing; restore them, or empty data_dir"
                .formatted(diskClusterUuid));
      }
      boot.voteGuard.requireExistingLog();
    }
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
    var started =
        new RaftMember(
            nodeName,
            directory,
            group,
            new RaftRpc(transport, controllers, boot.voteGuard, executors),
            boot.voteGuard,
            history);
    started.setLeaderReadyListener(leaderReadyListener);
    boot.voteGuard.recordLocalLog(
        started.getMembers(), started.getTerm(), started.getLastEntry(), stop);
    startFailure = null;
    member = started;
  }

  /** Returns the group to join or to found, or null while a silent controller may have one. */
  private @Nullable RaftGroupInfo discoverGroup() {
    for (ControllerStatus status : boot.statusesByPeer.values()) {
      if (!status.hasMember()) {
        // The first release cannot change its controllers.
        return directory.getConfiguredGroup();
      }
      if (!status.getMember().getGroupUuid().isEmpty()) {
        return new RaftGroupInfo(
            UUID.fromString(status.getMember().getGroupUuid()),
            Set.copyOf(status.getMember().getMembersList()));
      }
    }
    return boot.statusesByPeer.size() + 1 == controllers.getAddresses().size()
        ? directory.getConfiguredGroup()
        : null;
  }

  private void pollControllers(Boot current) {
    sendToPeers(current.voteGuard.createPollMessage(current.id))
        .forEach(
            (name, response) ->
                Async.addCallbacks(
                    response,
                    status -> {
                      current.statusesByPeer.put(name, status);
                      current.voteGuard.recordPeer(name, status);
                    },
                    _ -> {}));
  }

  private void recordCleanStop(RaftMember stopped) throws IOException {
    long stopId = RANDOM.nextLong(1, Long.MAX_VALUE);

    Map<String, CompletableFuture<ControllerStatus>> responses =
        sendToPeers(RaftBootMessage.newBuilder().setStopId(stopId).build());
    CompletableFuture.allOf(responses.values().toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> true)
        .completeOnTimeout(false, STOP_ANNOUNCEMENT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    responses
        .values()
        .removeIf(response -> !response.isDone() || response.isCompletedExceptionally());
    RaftStopRecord stop =
        VoteGuard.createStopRecord(
            stopId,
            stopped.getMembers(),
            stopped.getTerm(),
            stopped.getLastEntry(),
            responses.keySet());
    if (stop != null) {
      directory.writeStopRecord(stop);
    }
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

    volatile boolean isDirectoryEmpty;

    Boot(String nodeName) {
      voteGuard = new VoteGuard(nodeName);
    }
  }
}
