package dev.convoy.protocol.controller.merge;

import dev.convoy.model.WriteErrors;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The aliases of which the leader has seen changes that it can apply only with the adoption of a
 * member's indices. Such an alias keeps its members meanwhile. Its writes wait, since a client may
 * have been told of the change, and no write creates an index of its name.
 */
public final class PendingAliases {
  private PendingAliases() {}

  public static boolean isPending(ClusterInfo cluster, String alias) {
    for (String member : cluster.getFailover().getUnadoptedClustersList()) {
      if (Members.getMember(cluster, member).getPendingAliasesList().contains(alias)) {
        return Leadership.isLeader(cluster);
      }
    }
    return false;
  }

  /**
   * A user's change of the name would rest on members that an acknowledged request has replaced.
   */
  public static void checkNotPending(ClusterInfo cluster, String name) {
    if (isPending(cluster, name)) {
      throw WriteErrors.createOutstandingTailError(name);
    }
  }

  /**
   * Returns {@code blockedAliases} and every alias that a request changed together with one of
   * them, so that no request takes effect in part.
   *
   * @param changes the alias changes that the leader lacks
   */
  static Set<String> addLinkedAliases(Set<String> blockedAliases, List<CatalogChange> changes) {
    Map<IndexOrigin, Set<String>> aliasesByRequest = new HashMap<>();
    for (CatalogChange change : changes) {
      aliasesByRequest
          .computeIfAbsent(change.getOrigin(), _ -> new HashSet<>())
          .add(ChangeKeys.parse(change.getKey()).item());
    }
    Set<String> aliases = new TreeSet<>(blockedAliases);
    int previousCount = 0;
    while (aliases.size() > previousCount) {
      previousCount = aliases.size();
      aliasesByRequest.values().stream()
          .filter(linked -> linked.stream().anyMatch(aliases::contains))
          .forEach(aliases::addAll);
    }
    return aliases;
  }

  static boolean hasAliases(ClusterInfo cluster, String member) {
    return Members.getMember(cluster, member).getPendingAliasesCount() > 0;
  }

  /** Replaces the aliases that await the catalog of {@code member}. */
  static void setAliases(Transaction transaction, String member, Collection<String> aliases) {
    if (!aliases.isEmpty() || hasAliases(transaction.getCluster(), member)) {
      Members.updateMember(
          transaction,
          member,
          updated -> updated.clearPendingAliases().addAllPendingAliases(aliases));
    }
  }

  /** Lets the writes continue without the changes, which are still merged if they arrive. */
  public static void acceptLoss(Transaction transaction) {
    Members.listAll(transaction.getCluster())
        .forEach(member -> setAliases(transaction, member, List.of()));
  }
}
