package dev.convoy.server.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.VoterCounts;
import dev.convoy.server.admin.CopyReport.Role;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The status and the copy counts of a shard, an index or a cluster. */
public record Health(
    Status status, int activePrimaries, int active, int initializing, int unassigned) {
  public static final Health EMPTY = new Health(Status.GREEN, 0, 0, 0, 0);

  /** Ordered from best to worst. */
  public enum Status {
    /** Every configured copy has started. */
    GREEN,
    /** Every primary is active, but a copy is missing, recovering or stale. */
    YELLOW,
    /** A shard has no active primary, or no reachable majority. */
    RED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns the health of each index by name. */
  public static SortedMap<String, Health> assessIndices(
      ClusterState state, List<IndexInfo> indices, List<CopyReport> reports) {
    Map<ShardId, List<CopyReport>> reportsByShard =
        reports.stream()
            .filter(copy -> !isAutomaticReplica(state, copy))
            .collect(Collectors.groupingBy(CopyReport::shardId));
    SortedMap<String, Health> result = new TreeMap<>();
    for (IndexInfo index : indices) {

      int expectedCopies =
          VoterCounts.getExpectedCount(state, index) + IndexSettings.getSearchReplicaCount(index);
      Health health = EMPTY;
      for (int shard = 0; shard < index.getShardCount(); shard++) {
        health =
            health.add(
                assessShard(
                    reportsByShard.getOrDefault(new ShardId(index.getUuid(), shard), List.of()),
                    expectedCopies));
      }
      result.put(index.getName(), health);
    }
    return result;
  }

  /** Such a copy is optional, and must not stand in for a missing voter. */
  public static boolean isAutomaticReplica(ClusterState state, CopyReport copy) {
    return copy.role() == Role.SEARCH
        && state
            .shards()
            .getOrDefault(copy.shardId(), ShardPlacement.getDefaultInstance())
            .getAutomaticReplicasList()
            .contains(copy.node());
  }

  public static Health assessShard(List<CopyReport> copies, int expectedCopies) {
    int active = 0;
    int initializing = 0;
    // Reachable voters minus unreachable voters.
    int voterMargin = 0;
    boolean hasPrimary = false;
    boolean hasStaleCopy = false;
    for (CopyReport copy : copies) {
      if (copy.isServing() && copy.role() != Role.LEARNER) {
        active++;
      } else if (!copy.hasFailed()) {
        initializing++;
      }
      if (copy.role() == Role.PRIMARY || copy.role() == Role.BACKUP) {
        voterMargin += copy.hasFailed() ? -1 : 1;
      }
      hasPrimary |=
          copy.role() == Role.PRIMARY && copy.isServing() && copy.status().getActivePrimary();
      hasStaleCopy |= copy.status().getState() == CopyStatus.State.STALE;
    }
    Status status = Status.RED;
    if (hasPrimary && voterMargin > 0) {
      status = active >= expectedCopies && !hasStaleCopy ? Status.GREEN : Status.YELLOW;
    }
    int unassigned = Math.max(0, expectedCopies - active - initializing);
    return new Health(status, hasPrimary ? 1 : 0, active, initializing, unassigned);
  }

  public Health add(Health other) {
    return new Health(
        status.compareTo(other.status) >= 0 ? status : other.status,
        activePrimaries + other.activePrimaries,
        active + other.active,
        initializing + other.initializing,
        unassigned + other.unassigned);
  }
}
