package dev.convoy.simulation;

import java.util.List;

class LifecycleMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "ages count wall-clock time",
            "controller.state.RunningClock",
            "startMillis + TimeUnit.NANOSECONDS.toMillis(elapsedNanos)",
            "wallMillis"),
        new Mutation(
            "a new Raft leader resumes the running time from its wall clock",
            "controller.state.RunningClock",
            "startMillis = RunningTime.getMillis(transaction.getCluster());",
            "startMillis = wallMillis;"),
        new Mutation(
            "a follower keeps the leader's times without converting them",
            "controller.lifecycle.IndexAges",
            "transaction.getRunningMillis() - RunningTime.getMillis(source)",
            "0"),
        new Mutation(
            "a generation's retention counts from its creation",
            "controller.lifecycle.Retention",
            "? RunningTime.getRolledOverMillis(index)",
            "? RunningTime.getCreatedMillis(index)"),
        new Mutation(
            "garbage collection ignores pins",
            "store.GarbageRules",
            "reachable.addAll(pinnedChunks);",
            ""),
        new Mutation(
            "garbage collection deletes the objects of an unfinished upload",
            "store.GarbageRules",
            "key.generation() <= maxGeneration &&",
            ""),
        new Mutation(
                "an upload reuses objects that may be garbage",
                "store.UploadPlan",
                "key.generation() >= minUnreferencedGeneration",
                "true")
            .withScript(FaultScript.ALTERNATING_COMMITS),
        new Mutation(
            "the key of a deleted object is used again",
            "store.UploadPlan",
            "new ObjectKey(directory, generation, contentHash)",
            "new ObjectKey(directory, 0, contentHash)"));
  }

  @Override
  boolean isSafetyViolation(String failure) {
    return failure != null
        && (failure.startsWith(Invariant.NO_EARLY_DELETION.name())
            || failure.startsWith(Invariant.REACHABLE_OBJECTS_STAY.name()));
  }
}
