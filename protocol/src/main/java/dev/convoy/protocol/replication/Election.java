package dev.convoy.protocol.replication;

import dev.convoy.model.proto.ShardPlacement;
import java.util.Collection;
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
 * refused, except that a lost log counts as present if the best log is known to be as recent.
 */
final class Election {
  private Election() {}

  sealed interface Outcome {}

  /** The placement's primary if it may lead, and otherwise a voter with a better log. */
  record Winner(String voter) implements Outcome {}

  enum NoWinner implements Outcome {
    TOO_FEW_VOTES,
    /** Every voter has answered, and the best log may lack committed operations. */
    POSSIBLE_LOSS
  }

  /**
   * Counts {@code votes}, which include that of the placement's primary.
   *
   * @param isRemoved whether an operator has declared a node lost for good
   * @param allowsLoss whether to elect the best log in place of {@link NoWinner#POSSIBLE_LOSS}
   */
  static Outcome countVotes(
      ShardPlacement placement,
      Map<String, LogSummary> votes,
      Predicate<String> isRemoved,
      boolean allowsLoss) {
    Predicate<String> hasReliableVote = matchReliableVote(votes);
    boolean hasReliableMajority = hasReliableMajority(placement, votes);
    if (!hasReliableMajority && !Quorum.isUnanimous(placement, isRemoved.or(votes::containsKey))) {
      return NoWinner.TOO_FEW_VOTES;
    }
    List<LogSummary> contenders = listContenders(votes.values(), hasReliableMajority);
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
            || Quorum.hasMajority(placement, hasReliableVote.and(matchVote(votes, isCovered))))) {
      return new Winner(placement.getPrimary());
    }
    return new Winner(
        votes.keySet().stream().filter(matchVote(votes, best::equals)).findFirst().orElseThrow());
  }

  /**
   * Without one, an old disk that passes for a crashed one can make the election lose operations.
   */
  static boolean hasReliableMajority(ShardPlacement placement, Map<String, LogSummary> votes) {
    return Quorum.hasMajority(placement, matchReliableVote(votes));
  }

  /**
   * Lists the logs of the latest term, and those that may be newer than their terms show: a
   * bootstrapped copy knows no terms, and a follower may have held elections without a damaged log.
   *
   * <p>Any other log is superseded, whatever its committed end. It can belong to a longer history
   * that the shard has since replaced with its upstream's.
   */
  private static List<LogSummary> listContenders(
      Collection<LogSummary> votes, boolean hasReliableMajority) {
    long latestTerm = votes.stream().mapToLong(LogSummary::getLastTerm).max().orElseThrow();
    Predicate<LogSummary> mayBeNewer =
        vote ->
            (vote.getLastTerm() == 0 || vote.lostLog() != null)
                && !(hasReliableMajority && vote.abstaining());
    return votes.stream().filter(mayBeNewer.or(vote -> vote.getLastTerm() == latestTerm)).toList();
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
    return Quorum.couldHaveCommitted(placement, isAccountedFor.negate())
        || votes.values().stream()
            .anyMatch(vote -> vote.lostLog() != null && vote.lostLog().provesLossIn(best));
  }

  private static Predicate<String> matchVote(
      Map<String, LogSummary> votes, Predicate<LogSummary> condition) {
    return voter -> {
      LogSummary vote = votes.get(voter);
      return vote != null && condition.test(vote);
    };
  }
}
