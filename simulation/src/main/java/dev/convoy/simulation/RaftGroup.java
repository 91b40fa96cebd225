package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.protocol.controller.raft.BootDetector;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A region's controllers. It stands in for Ratis, with elections and appends that take no time. The
 * real guards of each {@link RaftPeer} decide who takes part in them.
 */
final class RaftGroup {
  static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final int MAJORITY = MEMBERS.size() / 2 + 1;

  private final Region region;
  private final Scheduler scheduler;
  private final Map<String, RaftPeer> runningPeers = new TreeMap<>();

  /** By member, its disk at each stop. The last one is used by its next boot. */
  private final Map<String, List<RaftPeer.Files>> diskHistories = new TreeMap<>();

  private LogEntryId committedEntry = LogEntryId.NONE;
  private @Nullable RaftPeer leader;
  private boolean wasMajorityDown;

  /** Starts every member on an empty disk. */
  RaftGroup(Region region, Scheduler scheduler) {
    this.region = region;
    this.scheduler = scheduler;
    for (String name : MEMBERS) {
      diskHistories.put(name, new ArrayList<>(List.of(RaftPeer.Files.EMPTY)));
      startMember(name);
    }
  }

  void startMember(String name) {
    runningPeers.computeIfAbsent(
        name,
        _ ->
            new RaftPeer(
                name,
                scheduler.random.nextLong(1, Long.MAX_VALUE),
                getDiskHistory(name).getLast()));
  }

  /** Returns whether the leader cannot commit without {@code name}. */
  boolean isRequiredByLeader(String name) {
    return (leader != null && leader.name.equals(name))
        || listAcceptors().stream().filter(peer -> !peer.name.equals(name)).count() < MAJORITY;
  }

  void stopMember(String name, boolean isClean) {
    RaftPeer stopped = runningPeers.remove(name);
    if (stopped != null) {
      stopped.leaderLoops.forEach(EventLoop::kill);
      getDiskHistory(name)
          .add(stopped.recordStop(isClean ? List.copyOf(runningPeers.values()) : List.of()));
      wasMajorityDown |= runningPeers.size() < MAJORITY;
    }
  }

  /**
   * Gives a stopped member an old or empty disk, unless no other member has every committed entry.
   */
  void replaceDisk(String name) {
    if (MEMBERS.stream()
        .anyMatch(other -> !other.equals(name) && getLastEntry(other).equals(committedEntry))) {
      region.world.countEvent("replaced controller disks");
      getDiskHistory(name).add(scheduler.sampleElement(getDiskHistory(name)));
    }
  }

  /** Gives a stopped member the disk from which it last booted. */
  void restorePreviousDisk(String name) {
    List<RaftPeer.Files> disks = getDiskHistory(name);
    disks.add(disks.get(disks.size() - 2));
  }

  /** Holds one election, and returns the winner's controller, or null if the candidate lost. */
  @Nullable ControllerProcess tryElectLeader() {
    pollPeers();
    RaftPeer candidate = runningPeers.get(scheduler.sampleElement(MEMBERS));
    if (candidate == null) {
      return null;
    }
    long term = 1 + runningPeers.values().stream().mapToLong(peer -> peer.term).max().orElseThrow();
    List<RaftPeer> voters =
        runningPeers.values().stream().filter(peer -> peer.grantsVote(candidate, term)).toList();
    if (voters.size() < MAJORITY || !voters.contains(candidate)) {
      return null;
    }
    Invariant.COMMITTED_METADATA_SURVIVES.check(
        candidate.lastEntry.equals(committedEntry),
        () ->
            "controller %s of %s leads with %s, but %s is committed"
                .formatted(candidate.name, region, candidate.lastEntry, committedEntry));
    leader = candidate;
    voters.forEach(voter -> voter.term = term);
    commitEntry();
    var controller = new ControllerProcess(region, detectBoot());
    candidate.leaderLoops.add(controller.loop);
    return controller;
  }

  /** Appends an entry of the leader on a majority. The other members may miss it. */
  void commitEntry() {
    RaftPeer current = requireNonNull(leader);
    committedEntry = new LogEntryId(current.term, committedEntry.index() + 1);
    List<RaftPeer> acceptors = new ArrayList<>(listAcceptors());
    RaftPeer lagging = scheduler.sampleElement(acceptors);
    if (acceptors.size() > MAJORITY && !lagging.equals(current)) {
      acceptors.remove(lagging);
    }
    for (RaftPeer acceptor : acceptors) {
      acceptor.term = committedEntry.term();
      acceptor.lastEntry = committedEntry;
    }
  }

  /** Continues the members' polls, and answers their heartbeats from {@code controller}. */
  void answerHeartbeats(ControllerProcess controller) {
    pollPeers();
    ControllerStatus status = controller.answerHeartbeat(ControllerHeartbeat.getDefaultInstance());
    runningPeers.values().forEach(peer -> peer.tracker.recordStatus(status, 0, 0));
    // A leader that has outlived the outage has forgotten nothing.
    if (status.getBootWitnessed() && runningPeers.size() >= MAJORITY) {
      wasMajorityDown = false;
    }
  }

  private boolean detectBoot() {
    var detector = new BootDetector(MEMBERS.size());
    runningPeers.values().forEach(peer -> detector.recordAnswer(peer.createStatus().build()));
    Invariant.BOOTS_ARE_DETECTED.check(
        detector.isBoot() || !wasMajorityDown,
        () ->
            "a majority of the controllers of %s was down, but no boot is detected"
                .formatted(region));
    return detector.isBoot();
  }

  /** Half of the probes are lost. */
  private void pollPeers() {
    for (RaftPeer peer : runningPeers.values()) {
      if (!peer.guard.isPollComplete()) {
        runningPeers.values().stream()
            .filter(other -> !other.equals(peer) && scheduler.random.nextBoolean())
            .forEach(peer::pollPeer);
      }
    }
  }

  private List<RaftPeer> listAcceptors() {
    return runningPeers.values().stream()
        .filter(peer -> peer.guard.isTermCurrent(committedEntry.term()))
        .toList();
  }

  private LogEntryId getLastEntry(String name) {
    RaftPeer peer = runningPeers.get(name);
    return peer != null ? peer.lastEntry : getDiskHistory(name).getLast().lastEntry();
  }

  private List<RaftPeer.Files> getDiskHistory(String name) {
    return requireNonNull(diskHistories.get(name));
  }
}
