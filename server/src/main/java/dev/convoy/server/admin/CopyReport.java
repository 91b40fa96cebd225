package dev.convoy.server.admin;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** One placed copy and what its node answered about it. */
public record CopyReport(
    IndexInfo index, ShardId shardId, String node, Role role, CopyStatus status) {
  /** A learner is a backup that is still recovering. */
  public enum Role {
    PRIMARY,
    BACKUP,
    LEARNER,
    SEARCH,
    /** The node has no copy, but may have had one. Only an erasure report asks it. */
    NONE
  }

  public static Map<String, List<CopyReport>> groupByIndex(List<CopyReport> copies) {
    return copies.stream()
        .collect(
            Collectors.groupingBy(copy -> copy.index.getName(), TreeMap::new, Collectors.toList()));
  }

  /** Sums a figure over the primaries, or over all copies. */
  public static long sumStatistic(
      List<CopyReport> copies, boolean primariesOnly, ToLongFunction<CopyStatus> statistic) {
    return summarizeStatistic(copies, primariesOnly, statistic).getSum();
  }

  public static LongSummaryStatistics summarizeStatistic(
      List<CopyReport> copies, boolean primariesOnly, ToLongFunction<CopyStatus> statistic) {
    return copies.stream()
        .filter(copy -> !primariesOnly || copy.role == Role.PRIMARY)
        .mapToLong(copy -> statistic.applyAsLong(copy.status))
        .summaryStatistics();
  }

  CopyReport withStatus(CopyStatus newStatus) {
    return new CopyReport(index, shardId, node, role, newStatus);
  }

  /** Returns a value that is equal for all reports of one copy. */
  public List<Object> getKey() {
    return List.of(shardId, node);
  }

  public boolean hasFailed() {
    return !status.getError().isEmpty();
  }

  /** Returns whether the copy answers reads. */
  public boolean isServing() {
    return status.getState() != CopyStatus.State.RECOVERING;
  }
}
