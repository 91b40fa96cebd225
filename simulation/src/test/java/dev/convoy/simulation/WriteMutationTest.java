package dev.convoy.simulation;

import java.util.List;

class WriteMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
                "acknowledge without checking the write lease",
                "write.AcknowledgementQueue",
                "isCommitted && host.hasWriteLease()",
                "isCommitted")
            .withScript(FaultScript.COMMIT_AFTER_FAILOVER),
        new Mutation(
            "a conflict is reported before its cause has committed",
            "write.AcknowledgementQueue",
            "    entries.add(entry);",
            "if (entry.record == null) { sendAnswer(entry, true); } else { entries.add(entry); }"),
        new Mutation(
            "a retry ignores the records that are not yet applied",
            "write.RetryDetector",
            "unappliedRecords.add(record);",
            ""),
        new Mutation(
            "a retry skips its original in the applied log",
            "write.RetryDetector",
            ": found.firstSeqNo();",
            ": found.end();"),
        new Mutation(
            "a delayed first attempt is logged after its retry",
            "write.RetryDetector",
            "&& !retriedRequests.isEmpty()",
            "&& false"),
        new Mutation(
            "an attempt on a broken connection counts as not logged",
            "write.WriteOperation",
            "batch.possiblyLogged |= retry.possiblyLogged();",
            ""),
        new Mutation(
            "a batch that may be logged moves to the next generation",
            "write.ShardBatch",
            "(possiblyLogged || phase == Phase.SENT)",
            "phase == Phase.SENT"),
        new Mutation(
            "a forwarded write that may have arrived is sent again",
            "write.ForwardedWrite",
            "&& !lost.possiblyDelivered",
            ""),
        new Mutation(
            "a primary logs a write whose lease has expired",
            "write.WriteAdmission",
            "leases.received.hasExpired(write.lease())",
            "false"),
        new Mutation(
            "a follower answers before the lease of a lost write has ended",
            "write.ForwardedWrite",
            "waitNanos > 0",
            "false"),
        new Mutation(
            "a create checks no generation of the window",
            "write.StreamGenerations",
            "return window;",
            "return List.of();"),
        new Mutation(
            "a create checks no generation by its timestamp",
            "write.StreamGenerations",
            "matching.add(generation);",
            ""));
  }
}
