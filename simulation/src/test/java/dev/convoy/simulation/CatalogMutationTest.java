package dev.convoy.simulation;

import java.util.List;

class CatalogMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a follower reorders a stream's indices",
            "controller.CatalogMirror",
            ".addAllIndexUuids(remote.getIndexUuidsList())",
            ".addAllIndexUuids(new java.util.TreeSet<>(remote.getIndexUuidsList()))"));
  }
}
