# repair-4: a running search replica discards acknowledged writes when the voters return from snapshots

Status: fixed

- **Found by** a model that tried to refute [repair-1](repair-1-majority-of-snapshots.md), on real processes. Kind: lost data. Trigger: the restore of an only voter, or of a majority, from snapshots of their current boot.
- **Promise.** An acknowledged write survives, and a shard that may lack one is quarantined.
- **How it showed.** The only voter returned with 100 of 200 documents. Its search replica ran throughout and had all 200. Both then had 100, complete and green, and no warning was logged.
- **Cause.** `Candidate` took the other copies' records only after a missed boot ([repair-2](repair-2-old-disk-of-only-voter.md)). To do so in every election without a reliable majority was rejected, because a search replica that is down would block its shard.
- **Fix.** In those elections the winner asks the search replicas and learners on live nodes, and goes on without one that fails, is marked dead or has compacted the records. So does a winner with a full disk.
  If it then still lacks what the controllers know of, [rollback-3](rollback-3-data-node-returns-from-snapshot.md) quarantines the shard, and the repair waits for every copy.
- **Cost.** After a crash of a majority, an election takes one more request per such copy, once the winner has applied its backlog. A copy that hangs on a live node delays it by up to 20 s. A shard with voters alone sends nothing.
- **What remains** is in repair-1: a copy that is down or still starting, when no controller knows of the writes.
- **Tests.** `system-tests/cases/journal/repair_4_search_replica_is_reset.py`, and `ScriptedRepairTest.votersOnSnapshotsOfTheirLatestBootTakeTheRecordsOfALiveSearchReplica`.
