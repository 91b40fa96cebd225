package dev.convoy.simulation;

import java.util.List;

/** Reverts the rules by which a leader keeps data for a cluster that may succeed it. */
class SuccessorMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
                "a member without a lease counts as holding every write",
                "controller.lifecycle.UnreplicatedGenerations",
                "!PromotionLeases.isMissingLeaseValid(transaction, index)",
                "true")
            .withScript(FaultScript.EXPIRY_BESIDE_ABSENT_MEMBER),
        new Mutation(
                "a compaction does not wait for an absent member",
                "replication.HistoryDemand",
                "PromotionLeases.retainsHistory(cluster, copy.getIndex())",
                "false")
            .withScript(FaultScript.COMPACTION_BESIDE_ABSENT_MEMBER),
        new Mutation(
                "a member's first report gives it no leases",
                "controller.merge.CatalogAdoption",
                "PromotionLeases.addLeases(transaction, source);",
                "")
            .withScript(FaultScript.COMPACTION_BESIDE_PAUSED_MEMBER),
        new Mutation(
                "a built-in policy is never paused",
                "controller.lifecycle.LifecyclePolicies",
                "? mayLackPolicyName(index)",
                "? false")
            .withScript(FaultScript.EXPIRY_AFTER_UNSEEN_EXTENSION),
        new Mutation(
                "a majority releases the copies of a deleted index",
                "controller.merge.RetainedDeletions",
                "|| !transaction.getTopology().hasLowDisk()",
                "")
            .withScript(FaultScript.DELETION_BESIDE_ABSENT_MEMBER),
        new Mutation(
                "the shard limit releases the copies that a successor needs",
                "controller.catalog.Indices",
                "RetainedDeletions.releaseAtLimit(transaction);",
                "RetainedDeletions.releaseAll(transaction);")
            .withScript(FaultScript.CREATION_AT_SHARD_LIMIT),
        new Mutation(
                "the predecessor counts as holding its successor's writes",
                "controller.lifecycle.UnreplicatedGenerations",
                "PromotionLeases.isHeldByPredecessor(cluster, member, index, sample)",
                "member.equals(cluster.getLeadership().getPromotion().getCompletePredecessor())")
            .withScript(FaultScript.EXPIRY_BESIDE_ABSENT_PREDECESSOR),
        new Mutation(
                "every member counts as the predecessor",
                "controller.leadership.PromotionLeases",
                "&& member.equals(getPromotion(cluster).getCompletePredecessor())",
                "")
            .withScript(FaultScript.EXPIRY_BESIDE_ABSENT_MEMBER),
        new Mutation(
                "the catalog's budget releases the copies that a successor needs",
                "controller.Controller",
                "RetainedDeletions.releaseAtLimit(transaction);",
                "RetainedDeletions.releaseAll(transaction);")
            .withScript(FaultScript.CREATION_AT_CATALOG_BUDGET));
  }
}
