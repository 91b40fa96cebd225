# repair-4: a running search replica discards acknowledged writes when the voters return from snapshots

Status: open

- **Found by** a model that tried to refute [repair-1](repair-1-majority-of-snapshots.md), on real processes. Kind: lost data. Trigger: the restore of an only voter, or of a majority, from snapshots of their current boot.
- **Promise.** An acknowledged write survives, and a shard that may lack one is quarantined.
- **How it shows.** The only voter returns with 100 of 200 documents. Its search replica ran throughout and had all 200. Both then have 100, complete and green, and no warning is logged.
- **Cause.** `Candidate` takes the other copies' records only after a missed boot ([repair-2](repair-2-old-disk-of-only-voter.md)). To do so in every election without a reliable majority was rejected, because a search replica that is down would block its shard.
- **Suggested fix.** In those elections, ask the copies on live nodes, and go on without one that fails or does not answer in time. A copy that has to drop committed records should also report that.
- **Same mistake.** A learner is skipped by the same test. That was only read.
- **Script.** `system-tests/cases/journal/repair_4_search_replica_is_reset.py`
