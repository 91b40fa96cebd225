package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.Epochs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that a cluster has heard of, and whether their leaders have handed everything over.
 * Clusters exchange these records, so a leader also awaits an epoch that it never followed.
 */
public final class EpochProofs {
  private EpochProofs() {}

  /** Returns the other epochs whose leaders may hold acknowledged writes that this leader lacks. */
  public static List<EpochRecord> listUnproven(ClusterInfo cluster) {
    return cluster.getLeadership().getEpochsList().stream()
        .filter(
            record ->
                isUnproven(cluster, record) && !record.getLeaderUuid().equals(cluster.getUuid()))
        .toList();
  }

  /** Returns whether a restore may have lost writes that {@code cluster} itself acknowledged. */
  public static boolean hasUnacceptedRestore(ClusterInfo cluster) {
    return !cluster.getBoot().getOriginalUuid().isEmpty()
        && listUnproven(cluster).stream()
            .anyMatch(record -> record.getLeader().equals(cluster.getName()));
  }

  public static @Nullable EpochRecord findCurrent(ClusterInfo cluster) {
    for (EpochRecord record : cluster.getLeadership().getEpochsList().reversed()) {
      if (record.getEpoch() == cluster.getEpoch()) {
        return record;
      }
    }
    return null;
  }

  /**
   * Returns whether a complete leader holds all of {@code epoch}: it is proven, or the leader's
   * own.
   */
  public static boolean isAccountedFor(ClusterInfo cluster, long epoch) {
    return cluster.getLeadership().getEpochsList().stream()
        .anyMatch(
            record ->
                record.getEpoch() == epoch
                    && (record.getOutcome() == EpochRecord.Outcome.PROVEN
                        || record.getLeaderUuid().equals(Leadership.getLeaderUuid(cluster))));
  }

  public static long getHighestEpoch(ClusterInfo cluster) {
    List<EpochRecord> records = cluster.getLeadership().getEpochsList();
    return records.isEmpty() ? cluster.getEpoch() : records.getLast().getEpoch();
  }

  /** Returns a hash that tells two clusters whether they have records to exchange. */
  public static long computeHash(ClusterInfo cluster) {
    long hash = 0;
    for (EpochRecord record : cluster.getLeadership().getEpochsList()) {
      hash =
          Long.rotateLeft((hash + record.getEpoch()) * 0x9E3779B97F4A7C15L, 32)
              + record.getOutcomeValue();
    }
    return hash;
  }

  /** Adds another cluster's records. An own epoch that is unknown here is evidence of a restore. */
  public static void mergeRecords(Transaction transaction, List<EpochRecord> records) {

    ClusterInfo cluster = transaction.getCluster();
    List<EpochRecord> known = cluster.getLeadership().getEpochsList();
    if (!Completeness.isTracked(cluster) || known.containsAll(records)) {
      return;
    }
    Set<Long> knownEpochs = known.stream().map(EpochRecord::getEpoch).collect(Collectors.toSet());
    putRecords(transaction, records);
    if (records.stream()
        .anyMatch(
            record ->
                record.getLeaderUuid().equals(cluster.getUuid())
                    && !knownEpochs.contains(record.getEpoch()))) {
      Boots.markRestored(transaction);
    }
  }

  /** Records the current epoch, unless it is known. */
  static void recordCurrent(Transaction transaction, String leaderUuid) {
    ClusterInfo cluster = transaction.getCluster();
    putRecords(
        transaction,
        List.of(
            EpochRecord.newBuilder()
                .setEpoch(cluster.getEpoch())
                .setLeader(cluster.getLeader())
                .setLeaderUuid(leaderUuid)
                .build()));
  }

  /** Returns the last epoch that {@code cluster} has led and not proven, or 0. */
  static long findOwnUnprovenEpoch(ClusterInfo cluster) {
    return cluster.getLeadership().getEpochsList().stream()
        .filter(
            record ->
                record.getOutcome() == EpochRecord.Outcome.UNPROVEN
                    && record.getLeaderUuid().equals(cluster.getUuid()))
        .mapToLong(EpochRecord::getEpoch)
        .max()
        .orElse(0);
  }

  /**
   * Voids the proof of {@code epoch} that this cluster gave as {@code formerUuid} from a backup. An
   * outcome never falls, so a new unproven epoch stands for the forgotten writes.
   */
  static void recordLostEpoch(Transaction transaction, long epoch, String formerUuid) {
    putRecords(
        transaction,
        List.of(
            EpochRecord.newBuilder()
                .setEpoch(getLowestEpochAbove(epoch))
                .setLeader(transaction.getCluster().getName())
                .setLeaderUuid(formerUuid)
                .build()));
  }

  /** The result keeps the number of {@code epoch}, so that the next promotion skips none. */
  static long getLowestEpochAbove(long epoch) {
    return Epochs.isPacked(epoch) ? epoch + 1 : Epochs.pack(epoch, 0);
  }

  /** Records that this leader has merged everything that {@code member} holds. */
  static void recordProof(Transaction transaction, String member) {
    ClusterInfo cluster = transaction.getCluster();
    setOutcome(transaction, record -> isLedBy(cluster, record, member), EpochRecord.Outcome.PROVEN);
  }

  static void acceptLoss(Transaction transaction) {
    setOutcome(transaction, _ -> true, EpochRecord.Outcome.LOSS_ACCEPTED);
  }

  /** Returns whether some epoch awaits the proof of {@code member}. */
  static boolean awaitsProof(ClusterInfo cluster, String member) {
    return listUnproven(cluster).stream()
        .anyMatch(
            record -> record.getEpoch() < cluster.getEpoch() && isLedBy(cluster, record, member));
  }

  /** Returns whether one of {@code epochs} awaits the proof of {@code member}. */
  public static boolean awaitsProof(ClusterInfo cluster, String member, List<Long> epochs) {
    return listUnproven(cluster).stream()
        .anyMatch(record -> epochs.contains(record.getEpoch()) && isLedBy(cluster, record, member));
  }

  /**
   * Returns whether the leader of an epoch whose loss was accepted has returned, and is handing its
   * tails over. That ends with the epoch's proof.
   */
  public static boolean isLateProofExpected(ClusterInfo cluster) {
    return cluster.getLeadership().getMembersMap().keySet().stream()
        .anyMatch(
            member ->
                MemberReports.isOutstanding(cluster, member)
                    && !cluster.getFailover().getUnadoptedClustersList().contains(member)
                    && hasAcceptedLoss(cluster, member));
  }

  /** Returns whether a report of {@code member} would prove an epoch whose loss was accepted. */
  static boolean hasAcceptedLoss(ClusterInfo cluster, String member) {
    return cluster.getLeadership().getEpochsList().stream()
        .anyMatch(
            record ->
                record.getOutcome() == EpochRecord.Outcome.LOSS_ACCEPTED
                    && record.getEpoch() < cluster.getEpoch()
                    && isLedBy(cluster, record, member));
  }

  private static boolean isUnproven(ClusterInfo cluster, EpochRecord record) {
    return record.getEpoch() != cluster.getEpoch()
        && record.getOutcome() == EpochRecord.Outcome.UNPROVEN;
  }

  /** A cluster that was rebuilt or restored has the former leader's name, but another UUID. */
  private static boolean isLedBy(ClusterInfo cluster, EpochRecord record, String member) {
    String uuid = Members.getMember(cluster, member).getBoot().getClusterUuid();
    return record.getLeader().equals(member)
        && (record.getLeaderUuid().isEmpty() || record.getLeaderUuid().equals(uuid));
  }

  private static void setOutcome(
      Transaction transaction, Predicate<EpochRecord> isSelected, EpochRecord.Outcome outcome) {
    ClusterInfo cluster = transaction.getCluster();
    putRecords(
        transaction,
        cluster.getLeadership().getEpochsList().stream()
            .filter(record -> record.getEpoch() < cluster.getEpoch() && isSelected.test(record))
            .map(record -> record.toBuilder().setOutcome(outcome).build())
            .toList());
  }

  private static void putRecords(Transaction transaction, List<EpochRecord> records) {
    Map<Long, EpochRecord> merged = new TreeMap<>();
    transaction
        .getCluster()
        .getLeadership()
        .getEpochsList()
        .forEach(record -> merged.put(record.getEpoch(), record));
    for (EpochRecord record : records) {
      merged.merge(
          record.getEpoch(),
          record,
          (known, added) ->
              known.toBuilder()
                  .mergeFrom(added)
                  .setOutcomeValue(Math.max(known.getOutcomeValue(), added.getOutcomeValue()))
                  .build());
    }
    transaction.updateCluster(
        cluster -> cluster.getLeadershipBuilder().clearEpochs().addAllEpochs(merged.values()));
  }
}
