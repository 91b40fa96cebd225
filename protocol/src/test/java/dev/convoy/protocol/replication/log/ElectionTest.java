package dev.convoy.protocol.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.proto.ShardPlacement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Node a is the candidate in every test. */
class ElectionTest {
  private static final ShardPlacement THREE_VOTERS =
      ShardPlacement.newBuilder().setPrimary("a").addAllVoters(List.of("a", "b", "c")).build();
  private static final ShardPlacement FIVE_VOTERS =
      THREE_VOTERS.toBuilder().addVoters("d").addVoters("e").build();

  @Test
  void laterTermBeatsLongerLog() {
    assertThat(countVotes(Map.of("a", createVote(1, 20), "b", createVote(2, 10))))
        .isEqualTo(new Election.Winner("b"));
    assertThat(countVotes(Map.of("a", createVote(2, 10), "b", createVote(1, 20))))
        .isEqualTo(new Election.Winner("a"));
    assertThat(countVotes(Map.of("a", createVote(2, 10), "b", createVote(2, 11))))
        .isEqualTo(new Election.Winner("b"));
  }

  @Test
  void candidateThatCoversAMajorityIgnoresABetterMinority() {
    assertThat(
            countVotes(
                Map.of("a", createVote(1, 10), "b", createVote(1, 10), "c", createVote(1, 12))))
        .isEqualTo(new Election.Winner("a"));
  }

  @Test
  void bootstrappedLogWithoutTermsWinsByItsCommittedEnd() {
    var bootstrapped = new LogSummary(TermHistory.EMPTY, 30, 30, false, null, 0);
    assertThat(countVotes(Map.of("a", createVote(3, 10), "b", bootstrapped)))
        .isEqualTo(new Election.Winner("b"));
  }

  @Test
  void longerHistoryThatWasReplacedLosesDespiteItsCommittedEnd() {
    ShardPlacement placement =
        THREE_VOTERS.toBuilder()
            .setCommit(THREE_VOTERS.getCommit().toBuilder().setEnd(158))
            .build();
    TermHistory earlierTerm = TermHistory.EMPTY.startTerm(6, 0);
    for (LogSummary replaced :
        List.of(
            new LogSummary(earlierTerm, 196, 196, false, null, 0),
            new LogSummary(earlierTerm, 196, 196, true, null, 0),
            new LogSummary(TermHistory.EMPTY, 196, 196, true, null, 0))) {
      for (LogSummary lagging : List.of(createVote(11, 169), createAbstention(11, 169))) {
        for (Map<String, LogSummary> votes :
            List.of(
                Map.of("a", replaced, "b", createVote(11, 172), "c", lagging),
                Map.of("a", lagging, "b", createVote(11, 172), "c", replaced))) {
          Election.Outcome outcome = Election.countVotes(placement, votes, _ -> false, false);
          assertThat(votes.get(((Election.Winner) outcome).voter()).getLastTerm()).isEqualTo(11);
        }
      }
    }
  }

  @Test
  void abstentionRequiresEveryVoterThatWasNotRemoved() {
    Map<String, LogSummary> votes =
        new TreeMap<>(Map.of("a", createVote(1, 10), "b", createAbstention(1, 5)));
    assertThat(countVotes(votes)).isEqualTo(Election.NoWinner.TOO_FEW_VOTES);
    assertThat(Election.countVotes(THREE_VOTERS, votes, "c"::equals, false))
        .isEqualTo(Election.NoWinner.POSSIBLE_LOSS);
    assertThat(Election.countVotes(THREE_VOTERS, votes, "c"::equals, true))
        .isEqualTo(new Election.Winner("a"));
    votes.put("c", createAbstention(1, 12));
    assertThat(countVotes(votes)).isEqualTo(new Election.Winner("c"));
  }

  /** The abstaining voter may be a snapshot, or have lost its last log group in a power loss. */
  @Test
  void unknownLossBlocksBesideACrashedVoter() {
    LogSummary empty = createDamagedVote(LostLog.UNKNOWN);
    for (LogSummary third : List.of(createVote(1, 10), createAbstention(1, 10))) {
      assertThat(countVotes(Map.of("a", empty, "b", createAbstention(1, 9), "c", third)))
          .isEqualTo(Election.NoWinner.POSSIBLE_LOSS);
    }
    assertThat(countVotes(Map.of("a", empty, "b", createVote(1, 9), "c", createVote(1, 10))))
        .isEqualTo(new Election.Winner("c"));
  }

  @Test
  void crashesAloneNeverBlock() {
    for (int voterCount = 1; voterCount <= 5; voterCount++) {
      List<String> voters = FIVE_VOTERS.getVotersList().subList(0, voterCount);
      Map<String, LogSummary> votes = new TreeMap<>();
      voters.forEach(voter -> votes.put(voter, createAbstention(1, 10)));
      ShardPlacement placement = FIVE_VOTERS.toBuilder().clearVoters().addAllVoters(voters).build();
      assertThat(Election.countVotes(placement, votes, _ -> false, false))
          .isEqualTo(new Election.Winner("a"));
    }
  }

  @Test
  void damagedMajorityBlocksUnlessTheBestLogCoversEveryLostOne() {
    LogSummary damaged = createDamagedVote(new LostLog(1, 12, 10));
    Map<String, LogSummary> votes =
        new TreeMap<>(
            Map.of("a", createVote(1, 11), "b", damaged, "c", createDamagedVote(LostLog.UNKNOWN)));
    assertThat(countVotes(votes)).isEqualTo(Election.NoWinner.POSSIBLE_LOSS);
    assertThat(Election.countVotes(THREE_VOTERS, votes, _ -> false, true))
        .isEqualTo(new Election.Winner("a"));
    votes.put("a", createVote(1, 12));
    assertThat(countVotes(votes)).isEqualTo(Election.NoWinner.POSSIBLE_LOSS);
    votes.put("c", damaged);
    assertThat(countVotes(votes)).isEqualTo(new Election.Winner("a"));
  }

  @Test
  void damagedLogOfAReplacedHistoryNeverWins() {
    TermHistory earlierTerm = TermHistory.EMPTY.startTerm(6, 0);
    var current = new LogSummary(earlierTerm.startTerm(11, 158), 172, 170, true, null, 0);
    for (LogSummary replaced :
        List.of(
            new LogSummary(earlierTerm, 196, 196, true, LostLog.UNKNOWN, 0),
            new LogSummary(TermHistory.EMPTY, 196, 196, true, new LostLog(6, 200, 196), 0),
            new LogSummary(TermHistory.EMPTY, 196, 196, true, LostLog.UNKNOWN, 0))) {
      Map<String, LogSummary> votes = new TreeMap<>(Map.of("a", replaced));
      List.of("b", "c").forEach(voter -> votes.put(voter, current));
      assertThat(countVotes(votes)).isEqualTo(Election.NoWinner.POSSIBLE_LOSS);
      assertThat(Election.countVotes(THREE_VOTERS, votes, _ -> false, true))
          .isEqualTo(new Election.Winner("b"));
      List.of("d", "e").forEach(voter -> votes.put(voter, current));
      assertThat(Election.countVotes(FIVE_VOTERS, votes, _ -> false, false))
          .isIn(new Election.Winner("b"), Election.NoWinner.POSSIBLE_LOSS);
    }
  }

  @Test
  void salvagedLogBeatsALaterTermThatCommittedNothing() {
    TermHistory earlierTerm = TermHistory.EMPTY.startTerm(4, 0);
    var salvaged = new LogSummary(earlierTerm, 196, 196, true, new LostLog(4, 196, 196), 0);
    var shorter = new LogSummary(earlierTerm.startTerm(5, 100), 100, 100, false, null, 0);
    assertThat(countVotes(Map.of("a", salvaged, "b", salvaged, "c", shorter)))
        .isEqualTo(new Election.Winner("a"));
  }

  @Test
  void bootstrappedLogCoversALostLogByItsCommittedEnd() {
    LogSummary damaged = createDamagedVote(new LostLog(1, 64, 60));
    for (long end : List.of(63L, 64L)) {
      var bootstrapped = new LogSummary(TermHistory.EMPTY, end, end, true, null, 0);
      assertThat(countVotes(Map.of("a", bootstrapped, "b", damaged, "c", damaged)))
          .isEqualTo(end == 64 ? new Election.Winner("a") : Election.NoWinner.POSSIBLE_LOSS);
    }
  }

  @Test
  void noLogCoversAnEstimatedLostLog() {
    LogSummary damaged = createDamagedVote(new LostLog(1, 12, 10, true));
    assertThat(countVotes(Map.of("a", createVote(1, 12), "b", damaged, "c", damaged)))
        .isEqualTo(Election.NoWinner.POSSIBLE_LOSS);
  }

  @Test
  void removedAndDamagedVotersAddUpToALostMajority() {
    Map<String, LogSummary> votes =
        Map.of("a", createVote(1, 10), "b", createDamagedVote(LostLog.UNKNOWN));
    assertThat(Election.countVotes(THREE_VOTERS, votes, "c"::equals, false))
        .isEqualTo(Election.NoWinner.POSSIBLE_LOSS);
  }

  @Test
  void committedEndOfOneLostLogExposesAnOldDisk() {
    assertThat(
            countVotes(
                Map.of(
                    "a",
                    createVote(1, 10),
                    "b",
                    createAbstention(1, 5),
                    "c",
                    createDamagedVote(new LostLog(1, 12, 12)))))
        .isEqualTo(Election.NoWinner.POSSIBLE_LOSS);
  }

  @Test
  void voteWithoutALostLogKeepsTheLayoutOfTheFirstRelease() {
    var output = new ByteWriter(16);
    createAbstention(2, 7).write(output);
    assertThat(output.toByteArray()).containsExactly(1, 2, 0, 7, 0, 1, 0);
    output.truncate(0);
    createDamagedVote(LostLog.UNKNOWN).write(output);
    assertThat(LogSummary.read(new ByteReader(output.toByteArray())))
        .isEqualTo(createDamagedVote(LostLog.UNKNOWN));
  }

  private static Election.Outcome countVotes(Map<String, LogSummary> votes) {
    return Election.countVotes(THREE_VOTERS, votes, _ -> false, false);
  }

  private static LogSummary createVote(long term, long end) {
    return new LogSummary(TermHistory.EMPTY.startTerm(term, 0), end, 0, false, null, 0);
  }

  private static LogSummary createAbstention(long term, long end) {
    return new LogSummary(TermHistory.EMPTY.startTerm(term, 0), end, 0, true, null, 0);
  }

  private static LogSummary createDamagedVote(LostLog lostLog) {
    return new LogSummary(TermHistory.EMPTY, 0, 0, true, lostLog, 0);
  }
}
