package dev.convoy.simulation;

import java.util.List;

class CatalogMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a follower reorders a stream's indices",
            "controller.following.CatalogMirror",
            ".addAllIndexUuids(remote.getIndexUuidsList())",
            ".addAllIndexUuids(new java.util.TreeSet<>(remote.getIndexUuidsList()))"),
        new Mutation(
            "a catalog change is acknowledged without a majority of clusters",
            "catalog.FollowerCatalogs",
            "otherHolderCount >= group.size() / 2",
            "true"),
        new Mutation(
            "a follower mirrors a leader that lacks its changes",
            "catalog.CatalogPoll",
            "return !revealsTail(source) && (followsEpoch || !source.getFailover().getUnadoptedClustersList().contains(reader))",
            "return true"),
        new Mutation(
            "a leader ignores a member's changes",
            "controller.merge.ChangeMerger",
            "isLaterThan(change, change.getKey()) && ",
            "false && "),
        new Mutation(
            "an earlier change replaces a later one",
            "controller.merge.ChangeMerger",
            "isLaterThan(change, change.getKey()) && ",
            ""),
        new Mutation(
            "a grant counts before the grantor's changes are merged",
            "controller.merge.CatalogAdoption",
            "mergeChanges(transaction, ClusterState.EMPTY.apply(update));",
            ""),
        new Mutation(
            "a follower does not keep the origins of changes",
            "controller.following.CatalogMirror",
            "update.getChangesList().forEach(transaction::putChange);",
            ""),
        new Mutation(
                "a member's deletion of a stream has no effect",
                "controller.merge.ChangeMerger",
                "PendingDeletions.markTarget(transaction, key.getDeletedName(), change);",
                "")
            .withScript(FaultScript.DELETION_UNKNOWN_TO_SUCCESSOR),
        new Mutation(
            "an unknown generation of a deleted stream is adopted",
            "controller.merge.IndexAdoption",
            "if (tombstone.isEmpty()) {",
            "if (true) {"),
        new Mutation(
            "catalog freshness dates from the response's arrival",
            "catalog.CatalogPoller",
            "long nanos = sentAtNanos +",
            "long nanos = effects.getNanoTime() +"),
        new Mutation(
            "a merged deletion drops a later branch's writes",
            "controller.merge.PendingDeletions",
            "if (isWritten) {",
            "if (false) {"),
        new Mutation(
            "a hidden index's documents are not merged",
            "controller.merge.IndexMerges",
            "addSource(transaction, index, key.getShard());",
            ""),
        new Mutation(
                "a change of an alias or a setting carries no value",
                "controller.merge.SkippedChanges",
                "!Capability.CHANGE_VALUES.isActive(state.cluster())",
                "true")
            .withScript(FaultScript.CHANGE_OF_SKIPPED_INDEX),
        new Mutation(
                "a promotion drops the alias changes of a skipped index",
                "controller.leadership.RoleChanges",
                "SkippedChanges.setAsideAliases(transaction, transaction.getState());",
                "")
            .withScript(FaultScript.CHANGE_OF_SKIPPED_INDEX),
        new Mutation(
                "an adoption ignores the skipped changes of a setting",
                "controller.merge.SkippedChanges",
                "else if (putIfLater(transaction, settingKey, change))",
                "else if (false)")
            .withScript(FaultScript.CHANGE_OF_SKIPPED_INDEX));
  }
}
