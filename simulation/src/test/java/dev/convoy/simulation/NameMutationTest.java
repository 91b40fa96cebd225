package dev.convoy.simulation;

import java.util.List;

class NameMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a merge applies half of a swap",
            "controller.merge.ChangeMerger",
            "changesAnyAlias(original, pendingAliases) ? null : resolveAliasTarget(original)",
            "resolveAliasTarget(original)"),
        new Mutation(
            "writes to a pending alias do not wait",
            "write.WriteTarget",
            "PendingAliases.isPending(state.cluster(), name)",
            "false"),
        new Mutation(
            "the first step of a merge chooses no write index",
            "controller.merge.CatalogAdoption",
            "MergedWriteTargets.mergeChoices(transaction, before, source);",
            ""),
        new Mutation(
            "an adoption chooses no write index",
            "controller.merge.CatalogAdoption",
            "MergedWriteTargets.mergeChoices(transaction, initial, source);",
            ""),
        new Mutation(
            "a merged deletion leaves an alias without a write index",
            "controller.merge.PendingDeletions",
            "MergedWriteTargets.replaceDeletedTargets(transaction, state);",
            ""),
        new Mutation(
            "a flag that lost in a merge stays",
            "controller.catalog.Aliases",
            "alias -> clearSupersededFlags(transaction, alias)",
            "alias -> {}"),
        new Mutation(
            "the leader's index hides a merged alias",
            "controller.merge.AliasCollisions",
            "moveIntoAlias(transaction, name);",
            ""),
        new Mutation(
            "an adopted index stays out of the alias with its name",
            "controller.merge.AliasCollisions",
            "addMember(transaction, name, ClusterState.getAccessName(adopted))",
            "{}"),
        new Mutation(
            "a read without the recovered index is complete",
            "controller.catalog.SplitNames",
            "split -> !names.containsAll(split.omittedTargets)",
            "split -> false"),
        new Mutation(
            "each forwarded part resolves its alias",
            "write.ForwardedWrite",
            "item.resolveAlias(member);",
            ""),
        new Mutation(
            "a forwarded item loses its requirements",
            "write.BulkItem",
            "copy.requirements = requirements;",
            ""),
        new Mutation(
            "a follower creates a local name without its leader",
            "write.TargetResolution",
            "dependsOnAbsence(item) && !getTarget(item).isCreatedByLeader(item)",
            "false"));
  }

  @Override
  Class<?> getSimulationClass() {
    return NameSimulation.class;
  }
}
