package dev.convoy.simulation;

import java.util.List;

class UnfollowMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "the policy of an unfollowed copy applies to the former leader's documents",
            "controller.merge.IndexAdoption",
            "if (isUnfollowedByMember || UnfollowedCopies.hasUnknownCopy(local, remote)) {",
            "if (false) {"),
        new Mutation(
            "a mirrored policy shortens the retention of an unfollowed index",
            "controller.following.CatalogMirror",
            "isLocal = index -> !index.hasFollow();",
            "isLocal = index -> !index.hasFollow() && !index.getWasLocal();"));
  }

  @Override
  Class<?> getSimulationClass() {
    return CatalogSimulation.class;
  }

  @Override
  String getRunMethodName() {
    return "runLocalSeed";
  }
}
