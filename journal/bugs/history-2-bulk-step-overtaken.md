# history-2: an earlier item of a bulk overwrites a later, acknowledged item with the same id

Status: fixed

- **Found by** a model tester of replication and failover.
- **How it showed.** A bulk had 10,001 items; the first and the last indexed one id, and the first had a new field. While a mapping update
  waited for a slow disk, the first got 503 and the last 201. Once the mapping had committed, the document had the first item's source.
- **Cause.** `BulkWrite` started its next step although a batch of the last one had ended with an unknown outcome. That batch still waited
  on the primary, and was logged later.
- **Fix.** After each step, `ItemOrder` fails the pending items whose id had a 5xx in the same index or stream. That covers any cause of
  the delay, and steps of any size.
- **Same mistake.** `ForwardedWrite` sent its next part after the leader had answered an item with 503. It uses `ItemOrder` too.
- **Rejected.** Cancelling a batch on the primary at its deadline would miss one that the network delays.
- **Cost.** The later items get 503 even if the earlier one was never sent.
- **Tests.** The first two tests of `BulkWriteTest`, and
  `ForwardedWriteTest.itemIsNotSentAfterTheLeaderLeftOneOfItsIdUnacknowledged`.
