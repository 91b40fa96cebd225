package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.UnindexedValues;
import dev.convoy.protocol.controller.catalog.FieldTypeConflicts;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Upgrades;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's list of the acknowledged values that merges could not index. An entry commits
 * before its documents do, and stays until {@link #clearEntries} or the end of its index.
 */
public final class UnindexedPaths {
  /** Beyond these, an entry has only the empty path. */
  private static final int MAX_PATH_COUNT = 16;

  private static final int MAX_PATH_LENGTH = 256;

  private UnindexedPaths() {}

  /** Returns the command that adds {@code paths} to an index's entry, or null if none is needed. */
  public static @Nullable Command findMissingCommand(
      ClusterState state, long indexUuid, Set<String> paths) {
    Set<String> recorded = listPaths(state.cluster(), indexUuid);
    Set<String> united = unitePaths(recorded, paths);
    return united.equals(recorded) || !Upgrades.isActiveLocally(state, Capability.UNINDEXED_VALUES)
        ? null
        : Command.newBuilder()
            .setRecordUnindexedValues(
                UnindexedValues.newBuilder().setIndexUuid(indexUuid).addAllPaths(united))
            .build();
  }

  public static void record(Transaction transaction, UnindexedValues added) {
    ClusterState state = transaction.getState();
    if (!Leadership.isLeader(state.cluster())) {
      throw WriteErrors.createLeaseError(state.cluster());
    }
    List<UnindexedValues> entries = new ArrayList<>(listEntries(state.cluster()));
    entries.removeIf(
        entry ->
            entry.getIndexUuid() == added.getIndexUuid()
                || state.findIndex(entry.getIndexUuid()) == null);
    IndexOrigin origin = CatalogMarks.createOrigin(transaction);
    entries.add(
        UnindexedValues.newBuilder()
            .setIndexUuid(added.getIndexUuid())
            .addAllPaths(
                unitePaths(listPaths(state.cluster(), added.getIndexUuid()), added.getPathsList()))
            .setEpoch(origin.getEpoch())
            .setIncarnation(origin.getIncarnation())
            .setVersion(origin.getVersion())
            .build());
    transaction.updateCluster(
        cluster ->
            cluster.getLeadershipBuilder().clearUnindexedValues().addAllUnindexedValues(entries));
  }

  /**
   * Lists the fields of {@code remote} whose definitions have lost against {@code mergedJson}. The
   * winning one may accept their values and still index others, as a {@code long} does for 0.75.
   * Also lists those that only one side has indexed. {@code local} is the index before the merge.
   */
  static void recordConflicts(
      Transaction transaction, IndexInfo local, String mergedJson, IndexInfo remote) {
    if (!local.getMappingJson().equals(remote.getMappingJson())) {
      Set<String> paths =
          new TreeSet<>(
              FieldTypeConflicts.listConflictingPaths(mergedJson, remote.getMappingJson()));
      paths.addAll(
          FieldTypeConflicts.listDivergentPaths(local.getMappingJson(), remote.getMappingJson()));
      paths.addAll(FieldTypeConflicts.listOpenedObjects(local.getMappingJson(), mergedJson));
      Command command = findMissingCommand(transaction.getState(), local.getUuid(), paths);
      if (command != null) {
        record(transaction, command.getRecordUnindexedValues());
      }
    }
  }

  /** Takes the entries of {@code member} that this leader has never had, and so never cleared. */
  static void mergeEntries(Transaction transaction, ClusterInfo member) {
    for (UnindexedValues entry : listEntries(member)) {
      IndexOrigin origin =
          IndexOrigin.newBuilder()
              .setEpoch(entry.getEpoch())
              .setIncarnation(entry.getIncarnation())
              .setVersion(entry.getVersion())
              .build();
      if (!CatalogMarks.covers(
          transaction.getCluster().getCatalog().getSeenVersionsMap(), origin)) {
        record(transaction, entry);
      }
    }
  }

  /** An operator's consent. It is separate from that to a region's loss, and gives up no tail. */
  public static void clearEntries(Transaction transaction) {
    if (!Leadership.isLeader(transaction.getCluster())) {
      throw Following.createWriteError(transaction.getCluster(), "_failover/accept_loss");
    }
    if (!listEntries(transaction.getCluster()).isEmpty()) {
      transaction.updateCluster(cluster -> cluster.getLeadershipBuilder().clearUnindexedValues());
    }
  }

  public static List<UnindexedValues> listEntries(ClusterInfo cluster) {
    return cluster.getLeadership().getUnindexedValuesList();
  }

  private static Set<String> listPaths(ClusterInfo cluster, long indexUuid) {
    Set<String> paths = new TreeSet<>();
    listEntries(cluster).stream()
        .filter(entry -> entry.getIndexUuid() == indexUuid)
        .forEach(entry -> paths.addAll(entry.getPathsList()));
    return paths;
  }

  private static Set<String> unitePaths(Set<String> recorded, Collection<String> added) {
    Set<String> paths = new TreeSet<>(recorded);
    paths.addAll(added);
    return paths.size() > MAX_PATH_COUNT
            || paths.stream().anyMatch(path -> path.isEmpty() || path.length() > MAX_PATH_LENGTH)
        ? Set.of("")
        : paths;
  }
}
