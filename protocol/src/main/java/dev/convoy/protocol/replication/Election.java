package dev.convoy.protocol.replication;

import dev.convoy.model.proto.ShardPlacement;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides from the votes of one term which voter's log holds every committed operation. */
final class Election {
  private Election() {}

  /**
   * Returns the placement's primary if it may lead, a voter with a better log if it may not, or
   * null if more votes are needed.
   *
   * @param isRemoved whether an operator has declared a node lost for good
   */
  static @Nullable String findWinner(
      ShardPlacement placement, Map<String, LogSummary> votes, Predicate<String> isRemoved) {
    Predicate<String> hasReliableVote = matchVote(votes, vote -> !vote.abstaining());
    if (!Quorum.hasMajority(placement, hasReliableVote)
        && !Quorum.isUnanimous(placement, isRemoved.or(votes::containsKey))) {
      return null;
    }
    // A bootstrapped copy knows no terms, so recency alone could prefer a shorter log to it.
    long committedEnd =
        votes.values().stream().mapToLong(LogSummary::committedEnd).max().orElseThrow();
    LogSummary best =
        votes.values().stream()
            .filter(vote -> vote.end() >= committedEnd)
            .max(LogSummary.BY_RECENCY)
            .orElseThrow();
    LogSummary own = Objects.requireNonNull(votes.get(placement.getPrimary()));
    Predicate<LogSummary> isCovered = vote -> LogSummary.BY_RECENCY.compare(own, vote) >= 0;
    if (own.end() >= committedEnd
        && (isCovered.test(best)
            || Quorum.hasMajority(placement, hasReliableVote.and(matchVote(votes, isCovered))))) {
      return placement.getPrimary();
    }
    return votes.keySet().stream().filter(matchVote(votes, best::equals)).findFirst().orElseThrow();
  }

  private static Predicate<String> matchVote(
      Map<String, LogSummary> votes, Predicate<LogSummary> condition) {
    return voter -> {
      LogSummary vote = votes.get(voter);
      return vote != null && condition.test(vote);
    };
  }
}
