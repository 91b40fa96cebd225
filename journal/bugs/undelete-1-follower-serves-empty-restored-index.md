# undelete-1: a follower answers for a restored index from empty copies

Status: fixed

- **Found by** a model tester of undelete and snapshots. Kind: wrong answer. It needs no fault.
- **Promise.** One catalog change publishes a whole stream or index (undelete.md). A read has every write that was acknowledged before its
  reported staleness and its `max_staleness` (search.md).
- **How it shows.** An index with 200 documents, all older than 10 s, is deleted and undeleted. A member of the failover group answers
  `_count?max_staleness=10s` with status 200, a count of 0, `staleness_ms` 191 and `incomplete: false`. The leader never had that state, and refuses reads
  until it has the documents. Once the follower finds that it needs the stored commit, it reports `stale` and refuses `max_staleness`. Reads without that parameter
  still get the empty result, with the same low `staleness_ms`, until the import ends. While the leader's own download is stalled, the follower
  reports neither `stale` nor `incomplete`: it counted 0 for over 80 s in one run.
- **Cause.** `ReplicationNode.createCopy` withholds reads from a founding voter only if its placement has a commit. A follower's placement has none
  before the import. `isNewIndex` also gives the empty copy the freshness of the previous catalog, which is right only for an index that began empty.
- **Fix.** On a follower, `isNewIndex` is false for an index with a `source_uuid`. Its empty copy is stale, like that of any old index that a follower has just discovered.
- **Script.** `system-tests/cases/snapshots/undelete_1_follower_serves_empty_restored_index.py`
