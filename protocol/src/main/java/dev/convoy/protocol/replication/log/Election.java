package dev.convoy.protocol.replication.log;

import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Decides from the votes of one term which voter's log holds every committed operation.
 *
 * <p>A committed operation is on a majority, and a voter acknowledges nothing in an earlier term
 * once it has voted. Any majority of reliable votes therefore includes a holder, and a log that is
 * at least as recent as the holder's, by last term and then by end, has the operation too.
 *
 * <p>Without such a majority every voter must answer, so that any holder that remains is among the
 * votes. None need remain if a majority was removed or has lost its log. Such an election is
 * refused, except that a lost log counts as present if the best log is known to be as recent. It is
 * also refused if one abstaining voter would complete that majority, because a snapshot of a disk
 * looks like a crash.
 */
public final class Election {
  private Election() {}

  public sealed interface Outcome {}

  /** The placement's primary if it may lead, and otherwise a voter with a better log. */
  public record Winner(String voter) implements Outcome {}

  public enum NoWinner implements Outcome {
    TOO_FEW_VOTES,
    /** Every voter has answered, and the best log may lack committed operations. */
    POSSIBLE_LOSS
  }

  /**
   * Returns whether nothing precedes the primary's current boot, so that it needs no votes. A
   * restart ends the first term, unless the index is frozen.
   */
  public static boolean isNewShard(ShardPlacement placement, IndexInfo index) {
    return placement.getTerm() == 1 && !FrozenLogs.isFrozen(index);
  }

  /**
   * Counts {@code votes}, which include that of the placement's primary.
   *
   * @param isRemoved whether an operator has declared a node lost for good
   * @param allowsLoss whether to elect the best log in place of {@link NoWinner#POSSIBLE_LOSS}
   */
  public static Outcome countVotes(
      ShardPlacement placement,
      Map<String, LogSummary> votes,
      Predicate<String> isRemoved,
      boolean allowsLoss) {
    Predicate<String> hasReliableVote = matchReliableVote(votes);
    boolean hasReliableMajority = hasReliableMajority(placement, votes);
    if (!hasReliableMajority && !Quorum.isUnanimous(placement, isRemoved.or(votes::containsKey))) {
      return NoWinner.TOO_FEW_VOTES;
    }
    List<LogSummary> contenders = listContenders(placement, votes, hasReliableMajority);
    long committedEnd =
        contenders.stream().mapToLong(vote -> getRequiredEnd(placement, vote)).max().orElseThrow();
    LogSummary best =
        contenders.stream()
            .filter(vote -> vote.end() >= committedEnd)
            .max(LogSummary.BY_RECENCY)
            .orElseThrow();
    if (!hasReliableMajority && !allowsLoss && mayLackOperations(placement, votes, best)) {
      return NoWinner.POSSIBLE_LOSS;
    }
    LogSummary own = Objects.requireNonNull(votes.get(placement.getPrimary()));
    Predicate<LogSummary> isCovered = vote -> LogSummary.BY_RECENCY.compare(own, vote) >= 0;
    if (own.end() >= committedEnd
        && ((contenders.contains(own) && isCovered.test(best))
            || (!placement.getAcceptsDataLoss()
                && Quorum.hasMajority(
                    placement, hasReliableVote.and(matchVote(votes, isCovered)))))) {
      return new Winner(placement.getPrimary());
    }
    return new Winner(
        votes.keySet().stream().filter(matchVote(votes, best::equals)).findFirst().orElseThrow());
  }

  /**
   * Without one, an old disk that passes for a crashed one can make the election lose operations.
   */
  public static boolean hasReliableMajority(
      ShardPlacement placement, Map<String, LogSummary> votes) {
    return Quorum.hasMajority(placement, matchReliableVote(votes));
  }

  /**
   * Lists the logs of the latest term, and those that may be newer than their terms show: a
   * bootstrapped copy knows no terms, and a follower may have held elections without a damaged log.
   *
   * <p>Any other log is superseded, whatever its committed end. It can belong to a longer history
   * that the shard has since replaced with its upstream's. So can a damaged voter's, which
   * therefore contends only if the other votes leave room for it.
   */
  private static List<LogSummary> listContenders(
      ShardPlacement placement, Map<String, LogSummary> votes, boolean hasReliableMajority) {
    long latestTerm =
        votes.values().stream().mapToLong(LogSummary::getLastTerm).max().orElseThrow();
    Predicate<LogSummary> isLatest = vote -> vote.getLastTerm() == latestTerm;
    boolean hasIntactMajority =
        Quorum.hasMajority(
            placement, matchVote(votes, vote -> vote.lostLog() == null && vote.getLastTerm() > 0));
    boolean hasLatestTermCommitted =
        votes.values().stream()
            .anyMatch(
                vote ->
                    isLatest.test(vote)
                        && vote.history().findTerm(vote.committedEnd() - 1) == latestTerm);
    Predicate<LogSummary> mayBeNewer =
        vote -> {
          if (vote.lostLog() == null) {
            return vote.getLastTerm() == 0;
          }
          long term = findTermOfDamagedLog(vote);
          return term >= latestTerm || !(hasIntactMajority || (term > 0 && hasLatestTermCommitted));
        };
    return votes.values().stream()
        .filter(isLatest.or(mayBeNewer.and(vote -> !(hasReliableMajority && vote.abstaining()))))
        .toList();
  }

  /** Returns the last term of what remains of a damaged log, or else of that log, or else 0. */
  private static long findTermOfDamagedLog(LogSummary vote) {
    LostLog lostLog = vote.lostLog();
    return vote.getLastTerm() == 0 && lostLog != null && lostLog.isUpperBound()
        ? lostLog.lastTerm()
        : vote.getLastTerm();
  }

  /** A bootstrapped copy that is longer than the stored commit has a replaced history. */
  private static long getRequiredEnd(ShardPlacement placement, LogSummary vote) {
    boolean isBootstrapped = vote.getLastTerm() == 0 && vote.abstaining() && vote.lostLog() == null;
    long storedEnd = placement.getCommit().getEnd();
    return isBootstrapped && storedEnd > 0
        ? Math.min(vote.committedEnd(), storedEnd)
        : vote.committedEnd();
  }

  private static Predicate<String> matchReliableVote(Map<String, LogSummary> votes) {
    return matchVote(votes, vote -> !vote.abstaining());
  }

  private static boolean mayLackOperations(
      ShardPlacement placement, Map<String, LogSummary> votes, LogSummary best) {
    Predicate<String> isAccountedFor =
        matchVote(votes, vote -> vote.lostLog() == null || vote.lostLog().isCoveredBy(best));
    Predicate<String> isMissing = isAccountedFor.negate();
    // An only voter's snapshot leaves no evidence, and every crash would need an operator.
    Predicate<String> mayHideLoss =
        voter ->
            !Quorum.couldHaveCommitted(placement, voter::equals)
                && Quorum.couldHaveCommitted(placement, isMissing.or(voter::equals));
    return Quorum.couldHaveCommitted(placement, isMissing)
        || votes.keySet().stream()
            .anyMatch(matchVote(votes, LogSummary::abstaining).and(mayHideLoss))
        || votes.values().stream().anyMatch(vote -> indicatesLossIn(vote, best));
  }

  /** A longer log without terms is either of a replaced history, or the last trace of writes. */
  private static boolean indicatesLossIn(LogSummary vote, LogSummary best) {
    LostLog lostLog = vote.lostLog();
    return lostLog != null
        && (lostLog.provesLossIn(best)
            || (findTermOfDamagedLog(vote) == 0 && vote.committedEnd() > best.end()));
  }

  private static Predicate<String> matchVote(
      Map<String, LogSummary> votes, Predicate<LogSummary> condition) {
    return voter -> {
      LogSummary vote = votes.get(voter);
      return vote != null && condition.test(vote);
    };
  }
}
