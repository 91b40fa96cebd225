# history-5: a create gets 409 for an event whose deletion is in the tail, and the merge leaves no event

Status: fixed

- **Found by** a model tester of replication and failover.
- **How it showed.** The cut-off leader acknowledged the deletion of an event. The corrected event, with the same id, got 409 from the
  new leader, so its producer was done. After the merge the stream had no event of that id, and `convoy-conflicts` had no entry.
- **Cause.** Id checks and `PrimaryWriter.checkPreconditions` answered from a shard whose tail was outstanding. A 409 logs nothing, so the
  merge cannot know that a create followed the deletion.
- **Fix.** While an epoch is unproven, `BulkWrite` sends a conflicting create to that generation again, with its source. If the document is
  from a former leader and has another source, the create waits as in merge-8. With the same source it gets 409.
- **What remains.** A create with the very bytes of the deleted event counts as a retry of the first create, and does not undo the
  deletion. Nothing in the request tells the two apart, and no content is lost that the client had not deleted.
- **Same mistake.** A create in a plain index, a failed condition and the 404 of an update follow the same rule in `PrimaryWriter`. The
  conflict stream's own creates are exempt, because the merge waits for them.
- **Rejected.** A 503 for every replay would stop each producer that had a bulk in flight, for as long as the region is dark. Storing the
  replay again would double a replayed topic for that time, and revert updated events. Logging the replay as a put would let a mere retry
  undo an acknowledged update or delete of the tail.
- **Cost.** Such a replay takes a second round trip, with its source. A producer whose retries differ from its first attempt stalls on
  those events until the merge or `accept_loss`. It needs feature level 3.
- **Tests.** `OutstandingTailTest`, `BulkWriteTest.conflictWithAnEventOfAFormerLeaderIsCheckedWithTheSource`.
