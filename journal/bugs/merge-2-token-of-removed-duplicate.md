# merge-2: a `min_checkpoint` read with the token of a deduplicated event answers 200 without the event

Status: fixed

- **Found by** a model tester of merges.
- **How it showed.** An event was in home's tail and was replayed on the new leader. One follower had the new generation paused. After the
  merge it answered the event's first token with 200 and no event.
- **Cause.** The removal waits for one follower only, and the token names only the removed copy's shard.
- **Fix.** If a token has a write to a stream from before the leader's base branch, `MinCheckpoint.tightenPromise` also requires every
  shard of the read to hold what the leader had acknowledged at the request. That includes the remaining copy.
- **What remains.** By reading: a replay and the whole merge that both happen between the snapshots of two shards of one read.
- **Same mistake.** None found. A join keeps a document in the token's shard.
- **Rejected.** Recording the later copy with the removal needs a new record format and a second round of the read. Waiting for every
  follower would let a dark one block completion.
- **Cost.** A read with such a token needs contact with the leader, and gets 503 on a follower that is paused or cut off.
- **Test.** `MinCheckpointTest.tokenOfAFormerLeadersEventNeedsEveryShardOfTheReadToBeCurrent`.
