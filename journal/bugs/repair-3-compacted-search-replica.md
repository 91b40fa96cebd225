# repair-3: a repair cannot take a search replica's records from below its compaction point

Status: open

- **Kind.** Lost data. Found by the model that fixed [writes-8](writes-8-repair-prefers-empty-learner.md), by reading, and then reproduced.
- **Conditions.** The surviving voter's log ends below a search replica's compaction point, the sealed files in the store are missing or corrupt, and an
  operator accepts the loss.
- **How it shows.** A search replica holds 200 documents. After `_repair?accept_data_loss=true` the shard has none of them.
- **Cause.** A repair fetches log records, which a compacted prefix no longer has. The voter wins with its short log, and the search replica is reset.
- **Workaround.** Stop and `_remove` every voter before the repair, so that the shard restarts from the search replica.
- **Proposed fix, not attempted yet.** Let the answer to `REPAIR_FETCH` say that the copy is compacted beyond the request. The candidate then reports that node in place of
  discarding the commit, and the controller makes it the only voter. No digest links the two logs, so the copy must match the stored commit.
- **Test.** `system-tests/cases/writes/repair_3_compacted_search_replica_is_reset.py`
