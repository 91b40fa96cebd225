package dev.convoy.simulation;

import java.util.List;

class ControllerMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a controller polls too few peers",
            "controller.raft.VoteGuard",
            "memberCount - majority + 1",
            "memberCount - majority"),
        new Mutation(
            "a controller ignores the logs that its poll showed",
            "controller.raft.VoteGuard",
            "&& !isLogBehind(lastEntry) && (isPreVote",
            "&& (isPreVote"),
        new Mutation(
                "a witness confirms every stop",
                "controller.raft.StopWitness",
                "return isFirstBoot;",
                "return true;")
            .withScript(FaultScript.REUSED_STOP_RECORD),
        new Mutation(
            "one witness rules out a boot",
            "controller.raft.BootDetector",
            "witnessCount <= memberCount / 2",
            "witnessCount == 0"));
  }
}
