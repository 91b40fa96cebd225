package dev.convoy.protocol.catalog;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What the leader learns of its followers' catalogs from their polls: which changes a majority of
 * the group holds, and who holds changes that the leader lacks. Thread-safe.
 */
public final class FollowerCatalogs {
  private static final System.Logger LOGGER = System.getLogger(FollowerCatalogs.class.getName());

  /** Shorter than the timeout of a node's command, so that the client learns the cause. */
  private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(18);

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Map<String, CatalogPoll> latestPolls = new TreeMap<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private Set<String> groupPeers = Set.of();
  private long nextWarningNanos = Long.MIN_VALUE;

  /** By reader, the oldest claim that it was not given for lack of a majority. */
  private final Map<String, Claim> pendingClaims = new TreeMap<>();

  /** The statement that {@code marks} cover every change from before {@code freshAtNanos}. */
  private record Claim(long epoch, Map<String, Long> marks, long freshAtNanos) {}

  private record Waiter(
      IndexOrigin origin,
      long deadlineNanos,
      Runnable onHeld,
      Consumer<ConvoyException> onFailure) {}

  /** Returns whether the reader's marks are new, in which case {@link #tick} should run soon. */
  public synchronized boolean recordPoll(CatalogPoll poll) {
    CatalogPoll previous = latestPolls.put(poll.reader(), poll);
    return previous == null
        || !previous.request().getSeenVersionsMap().equals(poll.request().getSeenVersionsMap());
  }

  /**
   * Calls {@code onHeld} once the committed command of {@code result} may be acknowledged, or else
   * {@code onFailure}. Neither may block.
   */
  public synchronized void waitForMajority(
      ClusterInfo cluster,
      CommandResult result,
      long nowNanos,
      Runnable onHeld,
      Consumer<ConvoyException> onFailure) {
    if (!result.hasCatalogOrigin() || isHeldByMajority(cluster, result.getCatalogOrigin())) {
      onHeld.run();
    } else {
      waiters.add(
          new Waiter(
              result.getCatalogOrigin(), nowNanos + MAJORITY_TIMEOUT.toNanos(), onHeld, onFailure));
    }
  }

  /**
   * Returns the time up to which the response to {@code poll} may vouch for the catalog of {@code
   * leader}. A majority of the group holds every change from before that time once the reader has
   * the response, so the reader reports no deletion as complete that a successor could lack.
   *
   * @param freshAtNanos a time before which every acknowledged change is in that catalog
   */
  public synchronized OptionalLong limitFreshness(
      ClusterInfo leader, CatalogPoll poll, OptionalLong freshAtNanos) {
    if (freshAtNanos.isEmpty() || !Leadership.isLeader(leader)) {
      return freshAtNanos;
    }
    var current =
        new Claim(
            leader.getEpoch(), leader.getCatalog().getSeenVersionsMap(), freshAtNanos.getAsLong());
    if (isConfirmed(leader, poll, current)) {
      pendingClaims.remove(poll.reader());
      return freshAtNanos;
    }
    // A catalog that changes all the time is never held whole, so the oldest claim is awaited.
    Claim pending = pendingClaims.computeIfAbsent(poll.reader(), _ -> current);
    if (pending.epoch() != current.epoch()) {
      pendingClaims.put(poll.reader(), current);
    } else if (isConfirmed(leader, poll, pending)) {
      pendingClaims.put(poll.reader(), current);
      return OptionalLong.of(pending.freshAtNanos());
    }
    return OptionalLong.empty();
  }

  private boolean isConfirmed(ClusterInfo leader, CatalogPoll answered, Claim claim) {
    return isHeldByMajority(
        leader,
        claim.epoch(),
        poll ->
            poll.reader().equals(answered.reader())
                || CatalogMarks.coversAll(poll.request().getSeenVersionsMap(), claim.marks()));
  }

  /** Completes the waits that have ended and requests reports. Call it in every batch. */
  public synchronized void tick(Transaction transaction, long nowNanos) {
    ClusterInfo cluster = transaction.getCluster();
    transaction.setMirrorPredicate(
        (follower, origin) -> hasMirrored(transaction.getCluster(), follower, origin));
    transaction.setMajorityPredicate(origin -> isHeldByMajority(transaction.getCluster(), origin));
    updateGroupPeers(transaction.getGroupPeers());
    waiters.removeIf(waiter -> completeWaiter(cluster, waiter, nowNanos));
    if (!Leadership.isLeader(cluster)) {
      return;
    }
    for (CatalogPoll poll : List.copyOf(latestPolls.values())) {
      if (poll.revealsTail(cluster)) {
        latestPolls.remove(poll.reader());
        requestReport(transaction, poll.reader(), nowNanos);
      }
    }
  }

  /** A new peer may have sent its latest poll before it had the group. */
  private void updateGroupPeers(Set<String> current) {
    if (!current.equals(groupPeers)) {
      current.stream().filter(peer -> !groupPeers.contains(peer)).forEach(latestPolls::remove);
      groupPeers = Set.copyOf(current);
    }
  }

  /** Returns whether {@code follower} holds {@code origin}, and nothing that the leader lacks. */
  private synchronized boolean hasMirrored(
      ClusterInfo leader, String follower, IndexOrigin origin) {
    CatalogPoll poll = latestPolls.get(follower);
    return poll != null
        && poll.request().getEpoch() == leader.getEpoch()
        && !poll.revealsTail(leader)
        && CatalogMarks.covers(poll.request().getSeenVersionsMap(), origin);
  }

  private void requestReport(Transaction transaction, String follower, long nowNanos) {
    ClusterInfo cluster = transaction.getCluster();
    if (ClusterSettings.getRemoteSeeds(cluster).containsKey(follower)) {
      if (!cluster.getFailover().getUnadoptedClustersList().contains(follower)) {
        MemberReports.requestReport(transaction, follower);
      }
    } else if (nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.log(
          System.Logger.Level.WARNING,
          "follower [{0}] holds catalog changes that this cluster lacks, and cannot follow until they are merged: set [cluster.remote.{0}.seeds]",
          follower);
    }
  }

  private boolean completeWaiter(ClusterInfo cluster, Waiter waiter, long nowNanos) {
    if (isHeldByMajority(cluster, waiter.origin())) {
      waiter.onHeld().run();
      return true;
    }
    if (nowNanos - waiter.deadlineNanos() < 0) {
      return false;
    }
    waiter
        .onFailure()
        .accept(
            new ConvoyException(
                ErrorCode.CATALOG_NOT_READY,
                "cluster [%s] applied the change, but no majority of its failover group confirmed it within %d s; it may be missing after a failover"
                    .formatted(cluster.getName(), MAJORITY_TIMEOUT.toSeconds())));
    return true;
  }

  /**
   * Counts only polls of the change's epoch, so that every successor merges the change before it
   * takes writes. One that merges it afterwards may already have voided a deletion by a write.
   *
   * <p>The marks of a reader that skips indices cover changes whose values it lacks. It skips none
   * once it has the group, and has applied the snapshot that it then requests. Its failover
   * messages can overtake its polls, so a poll says itself if it is from before the group.
   */
  private synchronized boolean isHeldByMajority(ClusterInfo cluster, IndexOrigin origin) {
    return isHeldByMajority(
        cluster,
        origin.getEpoch(),
        poll ->
            groupPeers.contains(poll.reader())
                && poll.request().getKnownVersion() != 0
                && CatalogMarks.covers(poll.request().getSeenVersionsMap(), origin));
  }

  private boolean isHeldByMajority(
      ClusterInfo cluster, long epoch, Predicate<CatalogPoll> isHolder) {
    List<String> group = cluster.getFailover().getGroupList();
    long otherHolderCount =
        latestPolls.values().stream()
            .filter(
                poll ->
                    group.contains(poll.reader())
                        && !poll.reader().equals(cluster.getName())
                        && !poll.scope().isLimited()
                        && !poll.request().getLacksGroup()
                        && poll.request().getEpoch() == epoch)
            .filter(isHolder)
            .count();
    return otherHolderCount >= group.size() / 2;
  }
}
