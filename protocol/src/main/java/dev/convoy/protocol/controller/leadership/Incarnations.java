package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.Branch;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An incarnation is a period in which a leader has forgotten none of its own writes. Its value
 * orders as (number, random id), exceeds every shard term and stays below 2^53, so that JavaScript
 * clients can hold it as {@code _primary_term}.
 */
public final class Incarnations {
  private static final int ID_BITS = 20;
  private static final int MAX_RECORDED_PER_BOOT = 64;

  /** Bound the wall clock's part, so that no wrong clock leaves the range or exhausts it. */
  private static final long MIN_CLOCK_SECONDS = 1L << 20;

  private static final long MAX_CLOCK_SECONDS = (1L << 33) - (1L << 30);

  /** Incarnations that begin within one second get ahead of a correct clock. */
  private static final long MAX_LEAD_SECONDS = 60;

  private Incarnations() {}

  /** Returns whether the wall clock is behind what it showed when an earlier incarnation began. */
  static boolean isAheadOfClock(Transaction transaction) {
    return (transaction.getCluster().getIncarnation() >>> ID_BITS)
        > TimeUnit.MILLISECONDS.toSeconds(transaction.getNowMillis()) + MAX_LEAD_SECONDS;
  }

  /**
   * Begins an incarnation above the current one and {@code lowerBound}. Its number is at least the
   * wall-clock time in seconds, which orders it after those that a restored cluster has forgotten.
   */
  public static void beginAbove(Transaction transaction, long lowerBound) {
    long highest = Math.max(lowerBound, transaction.getCluster().getIncarnation());
    long clockSeconds = TimeUnit.MILLISECONDS.toSeconds(transaction.getNowMillis());
    long number =
        Math.max(
            (highest >>> ID_BITS) + 1,
            Math.clamp(clockSeconds, MIN_CLOCK_SECONDS, MAX_CLOCK_SECONDS));
    long incarnation =
        skipLocalIncarnations(
            transaction.getCluster(),
            number << ID_BITS | transaction.getRandom().nextInt(1 << ID_BITS));
    transaction.updateCluster(cluster -> cluster.setIncarnation(incarnation));
    recordInBoot(transaction, incarnation);
  }

  /** Lets a merge tell the writes of this boot from those that a restore has forgotten. */
  private static void recordInBoot(Transaction transaction, long incarnation) {
    ClusterInfo current = transaction.getCluster();
    if (Leadership.isLeader(current)) {
      List<Long> earlier = current.getBoot().getIncarnationsList();
      List<Long> retained =
          earlier.subList(Math.max(0, earlier.size() + 1 - MAX_RECORDED_PER_BOOT), earlier.size());
      transaction.updateCluster(
          cluster ->
              cluster
                  .getBootBuilder()
                  .clearIncarnations()
                  .addAllIncarnations(retained)
                  .addIncarnations(incarnation));
    }
  }

  /**
   * Takes note of an incarnation that another cluster has seen. If it is higher, a leader begins
   * one above it, and a follower remembers it.
   */
  public static void observeIncarnation(Transaction transaction, long incarnation) {
    ClusterInfo current = transaction.getCluster();
    if (incarnation <= current.getIncarnation()) {
      return;
    }
    if (Leadership.isLeader(current)) {
      beginAbove(transaction, incarnation);
    } else {
      transaction.updateCluster(cluster -> cluster.setIncarnation(incarnation));
    }
  }

  /**
   * Returns the first value from {@code candidate} on in which no member writes its own indices.
   */
  private static long skipLocalIncarnations(ClusterInfo cluster, long candidate) {
    Set<Long> usedIncarnations =
        cluster.getLeadership().getMembersMap().values().stream()
            .flatMap(member -> Stream.of(member.getFirstUuid(), member.getBoot().getClusterUuid()))
            .map(uuid -> cluster.getIncarnation() + Branch.computeLocalOffset(uuid))
            .collect(Collectors.toSet());
    long incarnation = candidate;
    while (usedIncarnations.contains(incarnation)) {
      incarnation++;
    }
    return incarnation;
  }
}
