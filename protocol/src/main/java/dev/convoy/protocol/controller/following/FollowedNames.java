package dev.convoy.protocol.controller.following;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Tracks the names of which a partial catalog is known to have skipped no stream or index. */
public final class FollowedNames {
  private FollowedNames() {}

  public static boolean mayHaveSkipped(CatalogInfo catalog, String name) {
    return catalog.getPartial()
        && (catalog.getSkippedNamesList().contains(name)
            || !AutoFollowPattern.createMatcher(catalog.getFollowedPatternsList()).test(name));
  }

  /**
   * Call it for each mirrored update and each unfollow, before the catalog becomes partial.
   *
   * @param leader the mirrored catalog, whose skipped names this one lacks too
   * @param isSnapshot whether {@code skippedIndices} replaces those of the earlier calls
   */
  static void recordSkipped(
      Transaction transaction,
      CatalogInfo leader,
      List<IndexInfo> skippedIndices,
      boolean isSnapshot) {
    CatalogInfo catalog = transaction.getCluster().getCatalog();
    boolean hasEarlierSkips = catalog.getPartial() && !isSnapshot;
    List<String> patterns = AutoFollowPattern.listBodies(transaction.getState());
    Set<String> names = new TreeSet<>();
    if (leader.getPartial()) {
      patterns = AutoFollowPattern.intersectBodies(patterns, leader.getFollowedPatternsList());
      names.addAll(leader.getSkippedNamesList());
    }
    if (hasEarlierSkips) {
      // A new pattern may select a name that was skipped earlier.
      patterns = AutoFollowPattern.intersectBodies(catalog.getFollowedPatternsList(), patterns);
      names.addAll(catalog.getSkippedNamesList());
    }
    skippedIndices.stream()
        .map(ClusterState::getAccessName)
        .filter(AutoFollowPattern.createMatcher(patterns))
        .forEach(names::add);

    if ((hasEarlierSkips || leader.getPartial() || !skippedIndices.isEmpty())) {
      putRecord(transaction, patterns, names);
    } else {
      // Every name of a partial catalog counts as possibly skipped, until the next snapshot.
      putRecord(transaction, List.of(), Set.of());
    }
  }

  private static void putRecord(Transaction transaction, List<String> patterns, Set<String> names) {
    transaction.updateCluster(
        cluster ->
            cluster
                .getCatalogBuilder()
                .clearFollowedPatterns()
                .addAllFollowedPatterns(patterns)
                .clearSkippedNames()
                .addAllSkippedNames(names));
  }
}
