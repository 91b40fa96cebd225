package dev.convoy.protocol.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.freeze.FrozenRanges;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.CatalogResponse;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FrozenDigests;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.following.OmittedIndices;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.leadership.Upgrades;
import dev.convoy.protocol.controller.merge.CatalogAdoption;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.DeferredJoins;
import dev.convoy.protocol.controller.merge.DeletionHolders;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.failover.WriteLease;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Long-polls other clusters' catalogs: the leader's on a follower, and on the leader those of the
 * members whose reports it awaits. Every failure is retried. It lives as long as one controller
 * leads its cluster. Only {@link #getFreshAtNanos} is thread-safe.
 */
public final class CatalogPoller {
  private static final System.Logger LOGGER = System.getLogger(CatalogPoller.class.getName());
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long ERROR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * While the catalog is unchanged, polls overlap at this interval. A rollover would otherwise wait
   * up to a round trip for the next poll, and so would the new index's events.
   */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MAX_OVERLAPPING_POLLS = 4;

  /** Digests cost a scan of the frozen indices, so the retries of a poll share them. */
  private static final long MAX_DIGEST_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Effects effects;
  private final Map<String, Source> sources = new HashMap<>();
  private long preparedIncarnation;
  private volatile OptionalLong freshAtNanos = OptionalLong.empty();

  /** The poller's clocks and I/O. Callbacks run on the controller's thread. */
  public interface Effects {
    long getNanoTime();

    long getWallTimeMillis();

    /** Runs {@code callback} once the controller's current changes are committed. */
    void runAfterCommit(Runnable callback);

    /** Calls {@code handler} exactly once, in a batch, without a response after a failure. */
    void sendRequest(
        String cluster,
        CatalogRequest request,
        BiConsumer<Controller, Optional<CatalogResponse>> handler);

    /** Asks for a call of {@link #tick} after {@code delayNanos}. */
    void scheduleTick(long delayNanos);
  }

  public CatalogPoller(Effects effects) {
    this.effects = effects;
  }

  /** Returns a time up to which a follower's committed state holds the leader's catalog changes. */
  public OptionalLong getFreshAtNanos() {
    return freshAtNanos;
  }

  /** Sends the polls that are due. Call it at the end of every batch. */
  public void tick(Controller controller) {
    controller.update(effects.getWallTimeMillis(), this::prepareCatalog);
    ClusterState state = controller.getState();
    ClusterInfo cluster = state.cluster();
    if (Leadership.isLeader(cluster)) {
      for (String member : ClusterSettings.getRemoteSeeds(cluster).keySet()) {
        // The write lease waits for a member's changes, so those must not wait for a role change.
        if (CatalogAdoption.awaitsChanges(cluster, member)
            || (controller.isTailPending(member) && !RoleChanges.isPending(cluster))) {
          pollIfDue(state, member);
          checkResponseTimeout(controller, member);
        }
      }
    } else if (!Leadership.isJoining(cluster) && !RoleChanges.isPending(cluster)) {
      pollIfDue(state, cluster.getLeader());
    }
  }

  /** Makes the local changes on which the next exchange depends. */
  private void prepareCatalog(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    if (Leadership.isLeader(cluster) && cluster.getIncarnation() != preparedIncarnation) {
      CatalogChanges.recordExistingResources(transaction);
      preparedIncarnation = cluster.getIncarnation();
    }
    Following.offerLocalIndices(transaction);
    PendingDeletions.deleteChecked(transaction);
    DeferredJoins.startDueJoins(transaction);
  }

  private void checkResponseTimeout(Controller controller, String member) {
    Source source = sources.get(member);
    if (source != null && effects.getNanoTime() >= source.responseDeadlineNanos) {
      controller.update(
          effects.getWallTimeMillis(),
          transaction -> DeletionHolders.stopAwaitingTails(transaction, member));
    }
  }

  private void pollIfDue(ClusterState state, String name) {
    Position position = Position.of(state.cluster(), name);
    Source existing = sources.get(name);
    Source source =
        existing != null && existing.position.equals(position)
            ? existing
            : new Source(
                name,
                position,
                position.appliedVersion(),
                state.cluster().getCatalog().getAppliedVersionTag());
    sources.put(name, source);
    long nowNanos = effects.getNanoTime();
    if (!source.isPollDue(nowNanos)) {
      return;
    }
    source.inFlightCount++;
    source.responseDeadlineNanos =
        Math.min(source.responseDeadlineNanos, nowNanos + DeletionHolders.RESPONSE_TIMEOUT_NANOS);
    source.nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
    if (source.isUnchanged) {
      effects.scheduleTick(POLL_INTERVAL_NANOS);
    }
    source.updateDigests(state, nowNanos);
    CatalogRequest request = source.createRequest(state);
    ClusterState digestState = source.digestState;
    // The leader takes the request's marks as durable here.
    effects.runAfterCommit(() -> sendPoll(source, request, digestState));
  }

  private void sendPoll(Source source, CatalogRequest request, ClusterState digestState) {
    long sentAtNanos = effects.getNanoTime();
    effects.sendRequest(
        source.name,
        request,
        (controller, response) -> {
          source.inFlightCount--;
          if (response.isEmpty()) {
            source.retryAt(effects.getNanoTime() + RETRY_DELAY_NANOS);
          } else if (source.equals(sources.get(source.name))
              && source.position.equals(Position.of(controller.getState().cluster(), source.name))
              && !source.isOvertaken(request, response.get())) {
            var omitted =
                new OmittedIndices(
                    digestState,
                    FrozenRanges.parse(
                        request.getFrozenDigests(), response.get().getOmittedRanges()));
            if (response.get().getNeedsDigests() || isOutdated(omitted, controller.getState())) {
              source.requireNewDigests();
            } else {
              applyResponse(controller, source, response.get(), omitted, sentAtNanos);
            }
          }
        });
  }

  /**
   * A follower needs the upstreams of what it has unfrozen, and a leader the entries that it has
   * deleted.
   */
  private static boolean isOutdated(OmittedIndices omitted, ClusterState state) {
    return omitted.listUnfrozenIn(state).stream()
        .anyMatch(uuid -> !Leadership.isLeader(state.cluster()) || state.findIndex(uuid) == null);
  }

  private void applyResponse(
      Controller controller,
      Source source,
      CatalogResponse response,
      OmittedIndices omitted,
      long sentAtNanos) {
    boolean isLeader = Leadership.isLeader(controller.getState().cluster());
    boolean isApplied = false;
    source.responseDeadlineNanos = Long.MAX_VALUE;
    try {
      isApplied =
          controller.compute(
              effects.getWallTimeMillis(),
              transaction -> applyUpdate(transaction, source, response, omitted));
    } catch (RuntimeException failure) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "could not apply the catalog of [" + source.name + "]",
          failure);
    }
    if (!isApplied) {
      source.retryAt(effects.getNanoTime() + ERROR_DELAY_NANOS);
      return;
    }
    source.isUnchanged = !isLeader && !response.getUpdate().hasCluster();
    source.knownVersion = source.position.changesOnly() ? 0 : response.getUpdate().getVersion();
    source.knownVersionTag = response.getVersionTag();
    source.discardDigests();
    if (!source.isUnchanged && !isLeader) {
      // A new source discards the overlapping polls, which would repeat this change.
      sources.remove(source.name);
    }
    if (!isLeader
        && response.hasFreshOffsetNanos()
        && !Following.mustOfferIndices(controller.getState().cluster())) {
      long nanos = sentAtNanos + WriteLease.discountClockDrift(response.getFreshOffsetNanos());
      effects.runAfterCommit(() -> freshAtNanos = OptionalLong.of(nanos));
    }
  }

  /** Returns false if the update must be fetched again later. */
  private static boolean applyUpdate(
      Transaction transaction, Source source, CatalogResponse response, OmittedIndices omitted) {
    MetadataDelta update = response.getUpdate();
    if (!update.hasCluster()) {
      return true;
    }
    if (!update.getCluster().getName().equals(source.name)) {
      throw new IllegalStateException(
          "the seeds lead to cluster [" + update.getCluster().getName() + "]");
    }
    if (Leadership.isLeader(transaction.getCluster()) && detectRestore(transaction, update)) {
      return false;
    }
    if (source.position.changesOnly()) {
      CatalogAdoption.applyChanges(transaction, update);
    } else if (Leadership.isLeader(transaction.getCluster())) {
      return CatalogAdoption.apply(transaction, update, omitted);
    } else {
      CatalogMirror.applyWithTag(transaction, update, omitted, response.getVersionTag());
    }
    return true;
  }

  /**
   * Returns whether a member's {@code update} has revealed this leader's restore. It can arrive
   * before that member's failover message, and a merge orders forgotten branches by the restore.
   */
  private static boolean detectRestore(Transaction transaction, MetadataDelta update) {
    ClusterInfo before = transaction.getCluster();
    Boots.checkBoot(
        transaction, Members.getMember(update.getCluster(), before.getName()).getBoot());
    return !transaction.getCluster().getUuid().equals(before.getUuid());
  }

  /** The persisted state that a poll continues from. If it changes, the response is discarded. */
  private record Position(
      String lineage,
      long epoch,
      String leader,
      long appliedVersion,
      Map<String, Long> followerMarks,
      long reportRound,
      boolean changesOnly) {
    static Position of(ClusterInfo cluster, String source) {
      boolean isLeader = Leadership.isLeader(cluster);
      return new Position(
          cluster.getCatalog().getLineage(),
          cluster.getEpoch(),
          cluster.getLeader(),
          isLeader ? 0 : CatalogMirror.getAppliedVersion(cluster),
          isLeader ? Map.of() : cluster.getCatalog().getSeenVersionsMap(),
          isLeader ? MemberReports.getRound(cluster, source) : 0,
          isLeader && CatalogAdoption.awaitsChanges(cluster, source));
    }
  }

  private static final class Source {
    final String name;
    final Position position;

    /** Runs ahead of the persisted version over updates that change nothing. */
    long knownVersion;

    long knownVersionTag;
    long retryAtNanos = Long.MIN_VALUE;
    long nextPollNanos;
    long responseDeadlineNanos = Long.MAX_VALUE;
    int inFlightCount;

    /** Whether the latest response changed nothing. */
    boolean isUnchanged;

    /** The state of {@link #digests}, or the empty one if requests have none. */
    ClusterState digestState = ClusterState.EMPTY;

    private @Nullable FrozenDigests digests;
    private long digestsExpireAtNanos;
    private boolean needsDigests;

    Source(String name, Position position, long knownVersion, long knownVersionTag) {
      this.name = name;
      this.position = position;
      this.knownVersion = knownVersion;
      this.knownVersionTag = knownVersionTag;
    }

    boolean isPollDue(long nowNanos) {
      boolean mayOverlap =
          isUnchanged && inFlightCount < MAX_OVERLAPPING_POLLS && nowNanos >= nextPollNanos;
      return nowNanos >= retryAtNanos && (inFlightCount == 0 || mayOverlap);
    }

    void requireNewDigests() {
      discardDigests();
      needsDigests = true;
      isUnchanged = false;
      responseDeadlineNanos = Long.MAX_VALUE;
    }

    void discardDigests() {
      digests = null;
      digestState = ClusterState.EMPTY;
      needsDigests = false;
    }

    void updateDigests(ClusterState state, long nowNanos) {
      if ((needsDigests
              || (knownVersion == 0 && !position.changesOnly() && hasFrozenIndices(state)))
          && (digests == null || nowNanos - digestsExpireAtNanos >= 0)) {
        digests = FrozenRanges.computeDigests(state.indexTable());
        digestState = state;
        digestsExpireAtNanos = nowNanos + MAX_DIGEST_AGE_NANOS;
      }
    }

    private static boolean hasFrozenIndices(ClusterState state) {
      return state.unfrozenIndices().size() < state.indices().size();
    }

    void retryAt(long nanos) {
      isUnchanged = false;
      retryAtNanos = nanos;
    }

    CatalogRequest createRequest(ClusterState state) {
      CatalogRequest.Builder request =
          CatalogRequest.newBuilder()
              .setLineage(position.lineage())
              .setEpoch(position.epoch())
              .setKnownVersion(knownVersion)
              .setKnownVersionTag(knownVersionTag)
              .setChangesOnly(position.changesOnly())
              .setLacksGroup(!Leadership.hasGroup(state.cluster()))
              .setOffersDigests(hasFrozenIndices(state));
      if (digests != null) {
        request.setFrozenDigests(digests);
      }
      request.putAllSeenVersions(state.cluster().getCatalog().getSeenVersionsMap());
      return Upgrades.describeReader(state, request).build();
    }

    /** Returns whether a later version was read after {@code request} was sent. */
    boolean isOvertaken(CatalogRequest request, CatalogResponse response) {
      return request.getKnownVersion() != knownVersion
          && response.getUpdate().getVersion() < knownVersion;
    }
  }
}
