# history-6: a `min_checkpoint` read answers 200 without the write once its index is adopted under another name

Status: open

- **Found by** a model tester of replication and failover.
- **Kind.** Wrong answer. Trigger: a region failover, and one name created by both leaders with different shard counts.
- **Promise.** A `min_checkpoint` read holds the token's write in any region and epoch, or gets 503.
- **How it shows.** The cut-off leader creates `orders` with two shards and acknowledges a document. The new leader creates `orders`
  with one. After the merge the first is `orders-recovered-...`, and a search of `orders` with the document's token gets 200 without
  it.
- **Cause.** `MinCheckpoint.mayLackIndex` finds the token's index by its UUID, and `ReadCoordinator.listTargets` checks only the
  indices of the target. An index that the target named when the token was issued counts as unrelated.
- **Suggested fix, untested.** Refuse the read if the token names an index with a recovered name that the target omits, and whose
  former name the target matches.
- **Same mistake.** By reading: a stream that is adopted under a recovered name; and a tail document that the leader's mapping refuses,
  whose marks `PageJoin` logs although the document went to the conflict stream.
- **Script.** `system-tests/cases/replication/history_6_token_of_renamed_index.py`
