package dev.convoy.simulation;

import java.util.List;

class RetentionMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a mirrored policy shortens the retention of local data",
            "controller.following.CatalogMirror",
            "isLocal = index -> !index.hasFollow();",
            "isLocal = index -> false;"),
        new Mutation(
            "the later generations of a local stream take the leader's policy",
            "controller.lifecycle.RetentionGuard",
            ".forEach(this::preserveStream);",
            ";"),
        new Mutation(
            "a merged policy shortens the retention of the leader's data",
            "controller.merge.ChangeMerger",
            "DisputedRetention.holdOwnIndices(transaction, before, source);",
            ""),
        new Mutation(
            "the leader's policies shorten the retention of adopted data",
            "controller.merge.CatalogAdoption",
            "DisputedRetention.holdAdoptedIndices(transaction, before, source, adoption.listMissingUuids());",
            ""),
        new Mutation(
            "a member's request for a policy shortens a retention",
            "controller.merge.DisputedRetention",
            "if (entry == null) {",
            "if (entry == null || uuidsWithUnseenPolicyName.contains(uuid)) {"),
        new Mutation(
            "an index that names a missing policy takes any policy of that name",
            "controller.merge.DisputedRetention",
            "holder.getRetentionMillis(index) > millis",
            "(holder.getRetentionMillis(index) > millis"
                + " && holder.getRetentionMillis(index) != Long.MAX_VALUE)"),
        new Mutation(
            "a generation of a replaced template is not held",
            "controller.merge.DisputedRetention",
            "hasUnseenTemplate = true;",
            ""),
        new Mutation(
            "the put of a policy releases no hold",
            "controller.catalog.Resources",
            "RetentionHolds.releaseIndices(transaction, resource.getName());",
            ""),
        new Mutation(
            "a leader keeps writing under a replaced template",
            "controller.merge.ChangeMerger",
            "Streams.applyMergedTemplates(transaction, before);",
            ""));
  }

  @Override
  Class<?> getSimulationClass() {
    return CatalogSimulation.class;
  }
}
