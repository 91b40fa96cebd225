package dev.convoy.protocol.controller.merge;

import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.VersionVector;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/**
 * The origins of catalog changes, and a catalog's high-water marks: for each branch, the version up
 * to which the catalog reflects that branch's changes.
 */
public final class CatalogMarks {
  static final Comparator<IndexOrigin> BRANCH_ORDER =
      Comparator.comparingLong(IndexOrigin::getEpoch)
          .thenComparingLong(IndexOrigin::getIncarnation);

  public static final Comparator<IndexOrigin> ORIGIN_ORDER =
      BRANCH_ORDER.thenComparingLong(IndexOrigin::getVersion);

  /** The only version of the mark under which a joining cluster offers its indices. */
  public static final long OFFER_VERSION = 1;

  private CatalogMarks() {}

  public static boolean covers(Map<String, Long> marks, IndexOrigin origin) {
    return marks.getOrDefault(formatKey(origin), 0L) >= origin.getVersion();
  }

  public static boolean coversAll(Map<String, Long> marks, Map<String, Long> others) {
    return others.entrySet().stream()
        .allMatch(other -> marks.getOrDefault(other.getKey(), 0L) >= other.getValue());
  }

  /**
   * Returns whether the holder of {@code marks} knew the stream or plain index of {@code index}.
   */
  public static boolean coversTarget(Map<String, Long> marks, IndexInfo index) {
    return covers(marks, PendingDeletions.getFirstOrigin(index));
  }

  /** Returns whether the leader's {@code catalog} reflects everything that {@code reader} holds. */
  public static boolean coversReader(
      CatalogInfo catalog, String reader, Map<String, Long> readerMarks) {
    VersionVector merged =
        catalog.getMergedPartialMarksOrDefault(reader, VersionVector.getDefaultInstance());
    return readerMarks.entrySet().stream()
        .allMatch(
            mark ->
                mark.getValue()
                    <= Math.max(
                        catalog.getSeenVersionsOrDefault(mark.getKey(), 0),
                        merged.getVersionsOrDefault(mark.getKey(), 0)));
  }

  /**
   * Returns whether {@code marks} cover every mark that {@code leader} took from earlier leaders.
   */
  static boolean coversEarlierEpochs(Map<String, Long> marks, ClusterInfo leader) {
    String ownPrefix = Long.toHexString(leader.getEpoch()) + ".";
    return leader.getCatalog().getSeenVersionsMap().entrySet().stream()
        .filter(mark -> !mark.getKey().startsWith(ownPrefix))
        .filter(mark -> mark.getKey().contains(".") || mark.getValue() != OFFER_VERSION)
        .allMatch(mark -> marks.getOrDefault(mark.getKey(), 0L) >= mark.getValue());
  }

  public static void raiseMark(CatalogInfo.Builder catalog, String key, long version) {
    catalog.putSeenVersions(key, Math.max(version, catalog.getSeenVersionsOrDefault(key, 0)));
  }

  /** Returns the origin that precedes every change of the current branch of {@code cluster}. */
  public static IndexOrigin getBranchStart(ClusterInfo cluster) {
    String initialKey = cluster.getLeadership().getInitialMarkKey();
    return IndexOrigin.newBuilder()
        .setClusterUuid(initialKey.isEmpty() ? cluster.getUuid() : initialKey)
        .setEpoch(cluster.getEpoch())
        .setIncarnation(cluster.getIncarnation())
        .build();
  }

  /** Returns the last change of the current branch of {@code cluster}, if it leads and has one. */
  public static Optional<IndexOrigin> findLastChange(ClusterInfo cluster) {
    IndexOrigin start = getBranchStart(cluster);
    long version = cluster.getCatalog().getSeenVersionsOrDefault(formatKey(start), 0);
    return Leadership.isLeader(cluster) && version > 0
        ? Optional.of(start.toBuilder().setVersion(version).build())
        : Optional.empty();
  }

  /**
   * On the leader of a group, makes an empty change if the current branch has none. A member that
   * covers the last change then also holds what the leader has from earlier branches.
   */
  public static void ensureLastChange(Transaction transaction) {
    if (lacksLastChange(transaction.getCluster())) {
      createOrigin(transaction);
    }
  }

  /** Returns whether {@link #ensureLastChange} would make a change. */
  public static boolean lacksLastChange(ClusterInfo cluster) {
    return Leadership.isLeader(cluster)
        && Leadership.hasGroup(cluster)
        && findLastChange(cluster).isEmpty();
  }

  /** Returns the origin of a change that {@code transaction} makes now, and advances the mark. */
  public static IndexOrigin createOrigin(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    IndexOrigin start = getBranchStart(cluster);
    if (!Leadership.isLeader(cluster)) {
      // A follower's own index is outside the catalog, and gets an origin when it enters it.
      return start;
    }
    String key = formatKey(start);
    Map<String, Long> marks = cluster.getCatalog().getSeenVersionsMap();
    // Without incarnations, versions alone order the changes of an epoch, also across its marks.
    long version =
        start.getIncarnation() == 0
            ? marks.values().stream()
                .map(mark -> mark + 1)
                .reduce(transaction.getNowMillis(), Math::max)
            : marks.getOrDefault(key, 0L) + 1;
    transaction.updateCluster(updated -> raiseMark(updated.getCatalogBuilder(), key, version));
    return start.toBuilder().setVersion(version).build();
  }

  /** Returns the key of the mark. Origins without an incarnation have one mark per cluster. */
  public static String formatKey(IndexOrigin origin) {
    return origin.getIncarnation() == 0
        ? origin.getClusterUuid()
        : Long.toHexString(origin.getEpoch()) + "." + Long.toHexString(origin.getIncarnation());
  }
}
