package dev.convoy.simulation;

import java.util.List;

class MergeMutationTest extends MutationTestCase {
  @Override
  int getSeedStep() {
    return Scenario.REGION_SEED_INTERVAL;
  }

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a later leader's lower external version wins",
            "merge.VersionJoin",
            "!version.replaces(highestVersion)",
            "false"),
        new Mutation(
            "a join adds 1 to the version of an update",
            "merge.VersionJoin",
            "Math.max(highestVersion, operation.version())",
            "Math.max(highestVersion, operation.version()) + (operation.isUpdate() ? 1 : 0)"),
        new Mutation(
            "a refusal restores no values",
            "merge.VersionJoin",
            "OperationSet ownOperations = own.listOperations();",
            "OperationSet ownOperations = own.listOperations().eraseValues();"),
        new Mutation(
            "a change that lacked a put leaves its version open to a repetition",
            "merge.VersionJoin",
            "Math.max(joined.version(), check.computeCurrentVersion())",
            "joined.version()"),
        new Mutation(
            "a put that an update refuses gets no conflict entry",
            "merge.RecordJoin",
            "|| !VersionJoin.isOrderedByVersion(origins.base(), version, joined)",
            "|| (result.isPut() && result.findExternalVersion() == null)"),
        new Mutation(
            "a repeated version undoes a change",
            "merge.VersionJoin",
            "|| repeatsChangedPut(operation)",
            ""),
        new Mutation(
            "a join forgets the version of a displaced operation",
            "merge.PageJoin",
            "isChanged(stored, joined) || addsOperation(stored, joined, wasSeenHere)",
            "!replayGuard.limitReplayedSource(state, joined).origins().equals(stored.origins())"),
        new Mutation(
            "a leader that was not restored reorders its writes",
            "merge.ForgottenBranches",
            "if (!isReorderable() || !isOutranked(origins, offered.origins())) {",
            "if (!index.getStream().isEmpty() || !isOfCurrentBoot(origins.base())) {"),
        new Mutation(
            "a tail overrides later writes",
            "merge.PageJoin",
            "isPlainIndex() ? joinPlainRecords(own, offered) : RecordJoin.joinRecords(own, offered);",
            "offered;"),
        new Mutation(
            "a delete does not remove a document that is in a tail",
            "merge.PageJoin",
            "isPlainIndex() ? joinPlainRecords(own, offered) :",
            "!own.isLive() ? offered : isPlainIndex() ? joinPlainRecords(own, offered) :"),
        new Mutation(
            "a join keeps the updates of one side only",
            "merge.RecordJoin",
            "for (DocumentRecord side : List.of(own, offered)) {",
            "for (DocumentRecord side : List.of(base)) {"),
        new Mutation(
            "a displaced version gets no conflict entry",
            "merge.PageJoin",
            "conflicts.addAll(RecordJoin.listConflicts(shardId, offered, joined, ownMarks));",
            ""),
        new Mutation(
            "a delete erases no conflict entry",
            "merge.ConflictErasure",
            "lastDelete.isAfter(version)",
            "false"),
        new Mutation(
            "marks are logged with the first page",
            "merge.TailImport",
            "page.getHasMore() ? HighWaterMarks.EMPTY : computeFinalMarks(holderMarks)",
            "computeFinalMarks(holderMarks)"),
        new Mutation(
            "a fast-forward ignores the mapping",
            "merge.TailImport",
            "writer.agreesWithMapping(records)",
            "true"),
        new Mutation(
            "a holder sends no tombstones",
            "merge.TailExport",
            "records.add(record);",
            "if (!record.isLive()) { continue; } records.add(record);"),
        new Mutation(
            "duplicates across generations stay",
            "merge.DuplicateRemoval",
            "pendingDuplicates.addAll(matchCopies(state, responses));",
            ""),
        new Mutation(
            "a duplicate is removed before a follower holds the later copy",
            "merge.DuplicateRemoval",
            "< duplicate.laterEnd",
            "< 0"),
        new Mutation(
                "a condition does not wait for the tail",
                "write.OutstandingTails",
                "return !EpochProofs.listUnproven(cluster).isEmpty()",
                "return false")
            .withScript(FaultScript.CONDITIONAL_WRITES_IN_TWO_EPOCHS),
        new Mutation(
            "a tombstone removes no duplicate",
            "merge.EventCopy",
            "|| !getEvent().isPresent()",
            "|| !record.isLive()"),
        new Mutation(
                "a join keeps no versioned values for a third leader",
                "merge.PageJoin",
                "joined.operations().isEmpty() || mayJoinThirdLeader()",
                "joined.operations().isEmpty()")
            .withScript(FaultScript.VERSION_REFUSED_BY_LAST_TAIL),
        new Mutation(
                "a join logs no operation that leaves the document unchanged",
                "merge.PageJoin",
                "|| addsOperation(stored, joined, wasSeenHere)",
                "")
            .withScript(FaultScript.VERSION_REFUSED_BY_OVERWRITTEN_UPDATES),
        new Mutation(
                "a versioned delete erases before the index is complete",
                "merge.ConflictErasure",
                "? origins.getUnversionedDelete()",
                "? origins.lastDelete()")
            .withScript(FaultScript.ERASURE_BEFORE_JOIN));
  }
}
