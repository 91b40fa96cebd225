package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.VersionVector;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.replication.CopyStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Confirms a cluster's API keys with a majority of its group, which need not include the leader.
 *
 * <p>Each member tells the others of the changes of keys that they lack, and they then refuse those
 * keys. A majority holds every acknowledged revocation, so a cluster that a majority has answered
 * refuses every key that was revoked before its requests. Not thread-safe.
 */
public final class KeyLease {
  /** How long a member of a group accepts API keys after a majority has confirmed them. */
  public static final Duration DURATION = Duration.ofSeconds(15);

  /**
   * Replaces it below {@link Capability#KEY_LEASES}, where only a leader may confirm the keys.
   * Exceeds the minute that a failover may take.
   */
  private static final Duration MAX_CATALOG_STALENESS = Duration.ofSeconds(90);

  private static final String CHANGE_KEY_PREFIX = formatChangeKey("");

  private final Map<String, Long> confirmedAtNanosByMember = new HashMap<>();

  KeyLease() {}

  public static Duration getDuration(ClusterInfo cluster) {
    return Capability.KEY_LEASES.isActive(cluster) ? DURATION : MAX_CATALOG_STALENESS;
  }

  /**
   * Returns whether a node must refuse every API key, because a majority of its group may have
   * revoked it more than {@link #getDuration} ago. Without automatic failover, the outage of the
   * leader alone makes a catalog stale, so no limit applies.
   */
  public static boolean hasExpired(ClusterInfo cluster, long freshAtNanos, long nowNanos) {
    return Leadership.hasGroup(cluster)
        && (Leadership.isLeader(cluster) || cluster.getFailover().getGroupConfirmed())
        && freshAtNanos < nowNanos - getDuration(cluster).toNanos();
  }

  /** Returns whether another member has revoked or replaced {@code credential}. */
  public static boolean isSuperseded(ClusterState state, Resource credential) {
    Map<String, IndexOrigin> missing = state.cluster().getFailover().getMissingKeyChangesMap();
    return !missing.isEmpty()
        && (credential.getFollowed() || Leadership.isLeader(state.cluster()))
        && missing.containsKey(credential.getName())
        && isMissing(state, credential.getName(), missing.get(credential.getName()));
  }

  /** Returns by name the origin of each key's last change, which may be its revocation. */
  static Map<String, IndexOrigin> listChanges(ClusterState state) {
    Map<String, IndexOrigin> origins = new TreeMap<>();
    for (String key : CatalogChanges.listKeys(state, CHANGE_KEY_PREFIX)) {
      origins.put(key.substring(CHANGE_KEY_PREFIX.length()), CatalogChanges.getOrigin(state, key));
    }
    return origins;
  }

  /** Makes {@code request} ask for a confirmation, if {@code receiver} is in the group. */
  static FailoverMessage.Builder addMarks(
      ClusterInfo cluster, String receiver, FailoverMessage.Builder request) {
    return cluster.getFailover().getGroupList().contains(receiver)
        ? request.setCatalogMarks(
            VersionVector.newBuilder().putAllVersions(cluster.getCatalog().getSeenVersionsMap()))
        : request;
  }

  /**
   * Confirms the keys of the sender of {@code request}, unless a restore or a rebuild may have made
   * this cluster forget a revocation.
   *
   * @param confirmedAtNanos from {@link LeadershipConfirmation}
   */
  static void answerRequest(
      ClusterState state,
      FailoverMessage request,
      FailoverMessage.Builder response,
      long nowNanos,
      long confirmedAtNanos) {
    ClusterInfo cluster = state.cluster();
    if (!request.hasCatalogMarks()
        || !cluster.getFailover().getGroupList().contains(request.getCluster())
        || confirmedAtNanos == CopyStatus.NEVER
        || cluster.getBoot().getMayLackRevocation()
        || (!Leadership.isLeader(cluster) && cluster.getCatalog().getAppliedVersion() == 0)) {
      return;
    }
    Map<String, Long> marks = request.getCatalogMarks().getVersionsMap();
    if (!CatalogMarks.coversAll(marks, cluster.getCatalog().getSeenVersionsMap())) {
      Map<String, IndexOrigin> changes = listChanges(state);
      changes.values().removeIf(origin -> CatalogMarks.covers(marks, origin));
      response.putAllKeyChanges(changes);
    }
    response.setKeyChangesAgeNanos(Math.max(0, nowNanos - confirmedAtNanos));
  }

  /** Stores the changes in {@code response} that this cluster lacks, and counts its sender. */
  void recordResponse(Transaction transaction, PeerRequest request, FailoverMessage response) {
    if (!response.hasKeyChangesAgeNanos()) {
      return;
    }
    Map<String, IndexOrigin> changes =
        new TreeMap<>(transaction.getCluster().getFailover().getMissingKeyChangesMap());
    response
        .getKeyChangesMap()
        .forEach(
            (name, origin) ->
                changes.merge(
                    name,
                    origin,
                    (known, _) ->
                        CatalogMarks.ORIGIN_ORDER.compare(known, origin) > 0 ? known : origin));
    storeMissingChanges(transaction, changes);
    countResponse(request, response);
  }

  /** Returns whether {@code response} has a change that {@code state} neither holds nor lists. */
  static boolean hasNewChanges(ClusterState state, FailoverMessage response) {
    Map<String, IndexOrigin> listed = state.cluster().getFailover().getMissingKeyChangesMap();
    return response.getKeyChangesMap().entrySet().stream()
        .anyMatch(
            change ->
                isMissing(state, change.getKey(), change.getValue())
                    && !change.getValue().equals(listed.get(change.getKey())));
  }

  /** Call it once the state holds or lists every change in {@code response}. */
  void countResponse(PeerRequest request, FailoverMessage response) {
    confirmedAtNanosByMember.merge(
        request.cluster(),
        request.sentAtNanos() + WriteLease.discountClockDrift(-response.getKeyChangesAgeNanos()),
        Math::max);
  }

  /** Forgets the changes that have arrived in the catalog. */
  static void removeArrivedChanges(Transaction transaction) {
    storeMissingChanges(
        transaction,
        new TreeMap<>(transaction.getCluster().getFailover().getMissingKeyChangesMap()));
  }

  void discardConfirmations() {
    confirmedAtNanosByMember.clear();
  }

  /**
   * Returns a time such that {@code cluster} refuses every key whose revocation a majority held
   * before it, or {@link CopyStatus#NEVER}. This cluster completes the majority.
   */
  long getConfirmedAtNanos(ClusterInfo cluster) {
    if (!Leadership.hasGroup(cluster)) {
      return CopyStatus.NEVER;
    }
    List<Long> latestFirst =
        Members.listGrantors(cluster).stream()
            .map(member -> confirmedAtNanosByMember.getOrDefault(member, CopyStatus.NEVER))
            .sorted(Comparator.reverseOrder())
            .toList();
    return Leases.selectMajority(latestFirst);
  }

  private static void storeMissingChanges(
      Transaction transaction, Map<String, IndexOrigin> changes) {
    changes
        .entrySet()
        .removeIf(change -> !isMissing(transaction.getState(), change.getKey(), change.getValue()));
    if (!changes.equals(transaction.getCluster().getFailover().getMissingKeyChangesMap())) {
      transaction.updateCluster(
          cluster ->
              cluster
                  .getFailoverBuilder()
                  .clearMissingKeyChanges()
                  .putAllMissingKeyChanges(changes));
    }
  }

  private static boolean isMissing(ClusterState state, String name, IndexOrigin origin) {
    return !CatalogMarks.covers(state.cluster().getCatalog().getSeenVersionsMap(), origin)
        && CatalogMarks.ORIGIN_ORDER.compare(
                origin, CatalogChanges.getOrigin(state, formatChangeKey(name)))
            > 0;
  }

  private static String formatChangeKey(String name) {
    return ChangeKeys.forResource(
        Resource.newBuilder().setKind(Resource.Kind.CREDENTIAL).setName(name).build());
  }
}
