# journal-18: `refresh=true` reports success although a serving copy lacks the write

Status: fixed

- **Found by** model testers of the journal and of the write path (also writes-17).
- **How it showed.** With a backup's node cut off, a put got 201 and `forced_refresh` after 1.7 s, and that node then counted 1 of 2
  documents. With connection resets, 8 of 99 writes were missing from the next count.
- **Cause.** `CopyClient.waitUntilApplied` ignored each copy's error, and a node that counted as dead kept answering.
- **Fix.** `WriteRefresher` asks again until every copy has the write. It skips a dead node only after a barrier, by which that node knows
  of its death or has lost its catalog lease, and so answers no read. `NodeInfo.revival_count` tells the node of its return, after which a
  copy answers only once it has caught up. After 30 s the write still succeeds, but without `forced_refresh`.
- **Same mistake.** Bulks, forwarded writes and `_delete_by_query` share the code. `_refresh` reports each failed copy in `_shards`. A
  returned copy that cannot catch up answers again after 30 s, so that a follower without its leader keeps serving.
- **Rejected.** Only reporting the failure would leave every refresh unconfirmed while one node is down.
- **Cost.** A refresh waits up to 4 s after a node has failed, and costs one Raft entry (leasecheck-1).
- **Tests.** `CatalogLeaseTest.isolatedNodeAnswersNoReadAfterARefreshAndStaysOpenToAnOperator`, `WriteRefresherTest`,
  `CatalogLeasesTest.copyAnswersNoReadFromItsNodesDeathUntilItHasCaughtUp`.
