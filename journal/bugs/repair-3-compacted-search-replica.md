# repair-3: a repair cannot take a search replica's records from below its compaction point

Status: fixed

- **Kind.** Lost data. Found by the model that fixed [writes-8](writes-8-repair-prefers-empty-learner.md), by reading, and then reproduced.
- **Conditions.** The surviving voter's log ends below a search replica's compaction point, the sealed files in the store are missing or corrupt, and an
  operator accepts the loss.
- **How it shows.** A search replica holds 200 documents. After `_repair?accept_data_loss=true` the shard has none of them.
- **Cause.** A repair fetches log records, which a compacted prefix no longer has. The voter wins with its short log, and the search replica is reset.
- **Fix.** The answer to `REPAIR_FETCH` gives the copy's committed end if the copy is compacted beyond the request. While such a search replica or learner is
  ahead, the candidate neither wins nor discards the stored commit. The shard is quarantined, nothing is deleted, and the log names the node and both ways out:
  removing the voters keeps the operations, and removing that copy gives them up. The fetch starts at the stored commit if the candidate's digest matches
  it, so a crash that only hid the commit of compacted records causes no refusal.
- **Same mistake.** A voter on the disk of an earlier boot ([repair-2](repair-2-old-disk-of-only-voter.md)) fetches records without an operator. The same check
  covers that election; no test has compaction in it.
- **Rejected.** Making the compacted copy the only voter without an operator. No digest links the two logs, so it may hold a replaced history.
- **Cost.** The shard stays unavailable until the operator chooses. Keeping the operations takes the voters' nodes out of the cluster, with their other
  copies. The answer to `REPAIR_FETCH`, a request of feature level 3, has an optional last field.
- **Test.** `system-tests/cases/writes/repair_3_compacted_search_replica_is_reset.py`, and in `ScriptedRepairTest`
  `repairIsRefusedWhileOnlyCompactedSearchReplicasHoldTheWrites` and `repairSucceedsIfACrashHidTheCommitOfCompactedRecords`.
