package dev.convoy.protocol.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.RaftBootMessage;
import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftMemberStatus;
import dev.convoy.model.proto.RaftStopRecord;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the guard in Raft elections among controllers that return with any earlier disk. */
class VoteGuardTest {
  private static final int SEED_COUNT = 1_000;
  private static final RaftIdentity IDENTITY =
      RaftIdentity.newBuilder().setClusterUuid("uuid").build();

  enum Defect {
    NONE,
    TRUST_EVERY_DISK,
    CONFIRM_EVERY_STOP
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void noLeaderLacksACommittedEntry(int memberCount) {
    long commitCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var group = new Group(memberCount, seed, Defect.NONE);
      assertThat(group.losesCommittedEntry()).as("seed %d", seed).isFalse();
      commitCount += group.committed.index();
    }
    assertThat(commitCount).isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRUST_EVERY_DISK", "CONFIRM_EVERY_STOP"})
  void defectLosesACommittedEntry(Defect defect) {
    assertThat(
            IntStream.range(0, SEED_COUNT)
                .anyMatch(seed -> new Group(3, seed, defect).losesCommittedEntry()))
        .isTrue();
  }

  @Test
  void emptyControllerThatJoinsARevivalSupportsNoEmptyCandidate() {
    var guard = new VoteGuard("a");
    guard.requireExistingLog();
    guard.trustDisk();

    guard.discardPeerLogs(new LogEntryId(2, 40));

    assertThat(guard.maySupport(LogEntryId.NONE, 4, false)).isFalse();
    assertThat(guard.maySupport(new LogEntryId(2, 39), 4, false)).isFalse();
    assertThat(guard.maySupport(new LogEntryId(2, 40), 4, false)).isTrue();
  }

  @Test
  void peerThatHasLostItsLogCountsOnlyWithItsLastEntry() {
    var oldEntry = new LogEntryId(1, 5);
    var lostEntry = new LogEntryId(1, 6);
    var guard = new VoteGuard("a");
    guard.recordLocalLog(IDENTITY, List.of("a", "b", "c"), 1, oldEntry, null);
    guard.recordPeer("c", createAnswer(oldEntry).build());
    ControllerStatus.Builder emptyLog = createAnswer(LogEntryId.NONE);

    guard.recordPeer("b", emptyLog.build());
    assertThat(guard.isBlockedByEmptyDisks()).isTrue();

    emptyLog.getMemberBuilder().setLostEntry(lostEntry.toProto());
    guard.recordPeer("b", emptyLog.build());
    assertThat(guard.maySupport(lostEntry, 2, false)).isTrue();
    assertThat(guard.maySupport(oldEntry, 2, false)).isFalse();
    assertThat(guard.describeMissingEntry(oldEntry)).contains("entry 6", "_trust_local_log");

    guard.trustDisk(oldEntry);
    assertThat(guard.maySupport(oldEntry, 2, false)).isTrue();
  }

  @Test
  void trustOverridesTheLogOfAPeerThatNoLongerAnswers() {
    var localEntry = new LogEntryId(1, 4);
    var guard = new VoteGuard("a");
    guard.recordLocalLog(IDENTITY, List.of("a", "b", "c"), 1, localEntry, null);
    guard.recordPeer("b", createAnswer(new LogEntryId(1, 5)).build());
    guard.recordPeer("c", createAnswer(new LogEntryId(1, 6)).build());
    assertThat(guard.describeMissingEntry(localEntry)).isNull();

    guard.recordSilentPeer("c");
    assertThat(guard.describeMissingEntry(localEntry)).contains("entry 6", "_trust_local_log");
    assertThat(guard.maySupport(new LogEntryId(1, 5), 2, false)).isFalse();

    guard.trustDisk(localEntry);
    assertThat(guard.maySupport(new LogEntryId(1, 5), 2, false)).isTrue();
    assertThat(guard.maySupport(localEntry, 2, false)).isFalse();
  }

  @Test
  void trustDoesNotLetEmptyLogsReplaceThatOfASilentPeer() {
    var guard = new VoteGuard("a");
    guard.recordPeer("b", createAnswer(new LogEntryId(1, 5)).build());
    guard.recordSilentPeer("b");

    guard.trustDisk();

    assertThat(guard.maySupport(LogEntryId.NONE, 2, false)).isFalse();
  }

  private static ControllerStatus.Builder createAnswer(LogEntryId lastEntry) {
    return ControllerStatus.newBuilder()
        .setLastLogTerm(lastEntry.term())
        .setLastLogIndex(lastEntry.index())
        .setMember(RaftMemberStatus.newBuilder().setIdentity(IDENTITY));
  }

  @Test
  void emptyLogVotesOnlyBeforeTheFirstCommitOrInARevival() {
    var guard = new VoteGuard("a");
    var lastEntry = new LogEntryId(1, 0);
    RaftIdentity identity = RaftIdentity.newBuilder().setClusterUuid("uuid").build();
    assertThat(guard.mayCountVote(RaftIdentity.getDefaultInstance(), LogEntryId.NONE, false))
        .isTrue();
    assertThat(guard.requiresRevival(lastEntry, LogEntryId.NONE)).isFalse();
    assertThat(guard.mayCountVote(identity, lastEntry, false)).isTrue();
    assertThat(guard.mayCountVote(identity, LogEntryId.NONE, false)).isFalse();

    guard.trustDisk();

    assertThat(guard.mayCountVote(identity, LogEntryId.NONE, false)).isTrue();
    assertThat(guard.requiresRevival(lastEntry, LogEntryId.NONE)).isTrue();
    assertThat(guard.requiresRevival(lastEntry, lastEntry)).isFalse();
  }

  @Test
  void entryAfterTrustDiskEndsTheCountingOfEmptyLogs() {
    var guard = new VoteGuard("a");
    guard.trustDisk(new LogEntryId(1, 5));
    guard.recordLastEntry(new LogEntryId(1, 5), new LogEntryId(1, 5));
    assertThat(guard.mayCountVote(IDENTITY, LogEntryId.NONE, false)).isTrue();

    guard.recordLastEntry(new LogEntryId(2, 6), new LogEntryId(1, 5));
    assertThat(guard.mayCountVote(IDENTITY, LogEntryId.NONE, false)).isFalse();
    assertThat(guard.mayCountVote(IDENTITY, LogEntryId.NONE, true)).isTrue();

    guard.recordLastEntry(new LogEntryId(2, 6), new LogEntryId(2, 6));
    assertThat(guard.mayCountVote(IDENTITY, LogEntryId.NONE, true)).isFalse();
    assertThat(guard.mayCountVote(IDENTITY, LogEntryId.NONE, false)).isFalse();
    assertThat(guard.isPollComplete()).isTrue();

    guard.trustDisk(new LogEntryId(2, 6));
    assertThat(guard.mayCountVote(IDENTITY, LogEntryId.NONE, false)).isTrue();
  }

  @Test
  void refusedVoteAsksForTrustUntilTheCallOrAnElection() {
    var guard = new VoteGuard("a");
    var lastEntry = new LogEntryId(2, 6);
    assertThat(guard.describeRefusedVote(lastEntry)).isNull();

    guard.recordRefusedVote(lastEntry);
    assertThat(guard.describeRefusedVote(lastEntry)).contains("_trust_local_log");
    assertThat(guard.describeRefusedVote(new LogEntryId(3, 7))).isNull();

    guard.trustDisk(lastEntry);
    assertThat(guard.describeRefusedVote(lastEntry)).isNull();
  }

  @Test
  void pollOfEmptyLogsRequiresEveryMember() {
    var guard = new VoteGuard("a");
    guard.recordLocalLog(
        RaftIdentity.getDefaultInstance(),
        List.of("a", "b", "c", "d", "e"),
        0,
        LogEntryId.NONE,
        null);
    ControllerStatus emptyLog = ControllerStatus.newBuilder().setLastLogIndex(-1).build();
    List.of("b", "c", "d").forEach(name -> guard.recordPeer(name, emptyLog));
    assertThat(guard.maySupport(LogEntryId.NONE, 1, false)).isFalse();

    guard.recordPeer("e", emptyLog);

    assertThat(guard.maySupport(LogEntryId.NONE, 1, false)).isTrue();
  }

  @Test
  void oldDiskPollsTheMembersOfTheBestLog() {
    var guard = new VoteGuard("a");
    guard.recordLocalLog(IDENTITY, List.of("a", "b", "c"), 1, new LogEntryId(1, 5), null);
    ControllerStatus status =
        ControllerStatus.newBuilder()
            .setLastLogTerm(1)
            .setLastLogIndex(9)
            .setMember(
                RaftMemberStatus.newBuilder().addAllMembers(List.of("a", "b", "c", "d", "e")))
            .build();
    guard.recordPeer("b", status);
    guard.recordPeer("c", status);
    assertThat(guard.describeAbstention()).contains("1 of the controllers [d, e]");
    guard.recordPeer("e", status);
    assertThat(guard.isPollComplete()).isTrue();
  }

  @Test
  void discardingALogKeepsWhatThePollHasShown() {
    var guard = new VoteGuard("a");
    guard.recordPeer(
        "b", ControllerStatus.newBuilder().setLastLogTerm(1).setLastLogIndex(9).build());
    guard.requireExistingLog();
    guard.trustDisk();
    assertThat(guard.maySupport(new LogEntryId(1, 8), 2, false)).isFalse();
    assertThat(guard.maySupport(new LogEntryId(1, 9), 2, false)).isTrue();
  }

  @Test
  void answerFromAnEmptyDiskCountsOnceThePeerHasALog() {
    VoteGuard guard = pollPeerWithEmptyLog(IDENTITY, RaftIdentity.getDefaultInstance());
    assertThat(guard.maySupport(new LogEntryId(1, 5), 2, false)).isFalse();
    assertThat(guard.describeAbstention()).contains("[b]", "_trust_local_log");

    guard.recordPeer(
        "b", ControllerStatus.newBuilder().setLastLogTerm(1).setLastLogIndex(5).build());

    assertThat(guard.maySupport(new LogEntryId(1, 5), 2, false)).isTrue();
  }

  @Test
  void emptyLogCountsOnlyBeforeTheFirstCommit() {
    RaftIdentity unknown = RaftIdentity.getDefaultInstance();
    assertThat(pollPeerWithEmptyLog(unknown, unknown).isPollComplete()).isTrue();
    assertThat(pollPeerWithEmptyLog(IDENTITY, IDENTITY).isPollComplete()).isFalse();
  }

  @Test
  void emptyPeerCountsOnlyOnItsInitialDisk() {
    var guard = new VoteGuard("a");
    guard.recordInitialDisks(List.of(7L));
    guard.recordLocalLog(IDENTITY, List.of("a", "b"), 1, new LogEntryId(1, 5), null);

    guard.recordPeer("b", createEmptyStatus(8));
    assertThat(guard.isBlockedByEmptyDisks()).isTrue();

    guard.recordPeer("b", createEmptyStatus(7));
    assertThat(guard.isPollComplete()).isTrue();
  }

  @Test
  void disksAreInitialOnlyIfNoControllerNamesACluster() {
    RaftIdentity unknown = RaftIdentity.getDefaultInstance();
    List<ControllerStatus> statuses = List.of(createEmptyStatus(7), createEmptyStatus(8));

    assertThat(VoteGuard.listInitialDiskIds(unknown, statuses, 2)).containsExactly(7L, 8L);
    assertThat(VoteGuard.listInitialDiskIds(unknown, statuses, 4)).isEmpty();
    assertThat(VoteGuard.listInitialDiskIds(IDENTITY, statuses, 2)).isEmpty();
    assertThat(
            VoteGuard.listInitialDiskIds(
                unknown, List.of(createEmptyStatus(7), createEmptyStatus(0)), 2))
        .isEmpty();
  }

  private static ControllerStatus createEmptyStatus(long diskId) {
    return ControllerStatus.newBuilder()
        .setLastLogIndex(-1)
        .setMember(RaftMemberStatus.newBuilder().setDiskId(diskId))
        .build();
  }

  private static VoteGuard pollPeerWithEmptyLog(RaftIdentity local, RaftIdentity peer) {
    var guard = new VoteGuard("a");
    guard.recordLocalLog(local, List.of("a", "b", "c"), 1, new LogEntryId(1, 5), null);
    guard.recordPeer(
        "b",
        ControllerStatus.newBuilder()
            .setLastLogIndex(-1)
            .setMember(RaftMemberStatus.newBuilder().setIdentity(peer))
            .build());
    guard.recordPeer(
        "c", ControllerStatus.newBuilder().setLastLogTerm(1).setLastLogIndex(5).build());
    return guard;
  }

  private record Disk(long term, LogEntryId lastEntry, RaftStopRecord stop) {}

  private static final class Member {
    final String name;
    final List<Disk> backups = new ArrayList<>();
    Disk disk = new Disk(0, LogEntryId.NONE, null);
    VoteGuard guard;
    StopWitness witness;
    RaftBootMessage boot;

    Member(String name) {
      this.name = name;
      backups.add(disk);
    }
  }

  private static final class Group {
    final List<String> names;
    final List<Member> members;
    final Random random;
    final Defect defect;
    LogEntryId committed = LogEntryId.NONE;
    boolean hasLostEntry;

    Group(int memberCount, int seed, Defect defect) {
      names = IntStream.range(0, memberCount).mapToObj(index -> "node-" + index).toList();
      members = names.stream().map(Member::new).toList();
      random = new Random(seed);
      this.defect = defect;
    }

    boolean losesCommittedEntry() {
      for (int step = 0; step < 500; step++) {
        Member member = members.get(random.nextInt(members.size()));
        List<Member> reachablePeers =
            members.stream()
                .filter(peer -> !peer.equals(member) && peer.guard != null && random.nextInt(4) > 0)
                .toList();
        if (member.guard == null) {
          startMember(member);
        } else if (random.nextInt(4) == 0) {
          stopMember(member, reachablePeers);
        } else if (member.guard.isPollComplete()) {
          electAndCommit(member, reachablePeers);
        } else {
          reachablePeers.forEach(peer -> pollPeer(member, peer));
          if (member.guard.isBlockedByEmptyDisks()) {
            member.guard.trustDisk();
          }
        }
      }
      return hasLostEntry;
    }

    void startMember(Member member) {
      Disk disk =
          random.nextInt(3) == 0
              ? member.backups.get(random.nextInt(member.backups.size()))
              : member.disk;
      // One disk is lost at a time: the next loss waits until a majority holds the last entry.
      if (members.stream().filter(peer -> peer.disk.lastEntry.equals(committed)).count()
          <= members.size() / 2) {
        disk = member.disk;
      }
      member.disk = new Disk(disk.term, disk.lastEntry, null);
      member.witness = new StopWitness();

      member.guard = new VoteGuard(member.name);
      member.guard.recordLocalLog(IDENTITY, names, disk.term, disk.lastEntry, disk.stop);
      member.boot = member.guard.createPollMessage(random.nextLong());
      if (defect == Defect.TRUST_EVERY_DISK) {
        member.guard.trustDisk();
      }
    }

    void stopMember(Member member, List<Member> peers) {
      Disk disk = member.disk;
      if (member.guard.isLogCurrent(disk.term, disk.lastEntry)) {
        RaftBootMessage stop = RaftBootMessage.newBuilder().setStopId(random.nextLong()).build();
        peers.forEach(peer -> peer.witness.recordMessage(member.name, stop));
        member.disk =
            new Disk(
                disk.term,
                disk.lastEntry,
                VoteGuard.createStopRecord(
                    stop.getStopId(),
                    names,
                    disk.term,
                    disk.lastEntry,
                    peers.stream().map(peer -> peer.name).toList()));
      }
      member.backups.add(member.disk);
      member.guard = null;
    }

    void pollPeer(Member member, Member peer) {
      boolean isConfirmed = peer.witness.recordMessage(member.name, member.boot);
      member.guard.recordPeer(
          peer.name,
          ControllerStatus.newBuilder()
              .setRaftTerm(peer.disk.term)
              .setLastLogTerm(peer.disk.lastEntry.term())
              .setLastLogIndex(peer.disk.lastEntry.index())
              .setMember(
                  RaftMemberStatus.newBuilder()
                      .setStopConfirmed(isConfirmed || defect == Defect.CONFIRM_EVERY_STOP))
              .build());
    }

    void electAndCommit(Member candidate, List<Member> peers) {
      List<Member> voters = new ArrayList<>(peers);
      voters.add(candidate);
      long term = 1 + voters.stream().mapToLong(voter -> voter.disk.term).max().orElseThrow();
      LogEntryId lastEntry = candidate.disk.lastEntry;
      voters.removeIf(
          voter ->
              lastEntry.compareTo(voter.disk.lastEntry) < 0
                  || !voter.guard.maySupport(lastEntry, term, false));
      if (voters.contains(candidate) && voters.size() > members.size() / 2) {
        hasLostEntry |= !lastEntry.equals(committed);
        committed = new LogEntryId(term, lastEntry.index() + 1);
        voters.forEach(voter -> voter.disk = new Disk(term, committed, null));
      }
    }
  }
}
