# connector-11: the short token in `X-Convoy-Checkpoint` is empty, so `min_checkpoint` with it promises nothing

Status: fixed

- **Found by** a model tester of clients and connectors. Kind: wrong answer, in plain use. A bulk to more than about 130 shards has a token above the header's 2,048 characters.
- **How it showed.** 2,000 documents went to 160 shards. A count on a follower with the header's token got 200 with 0, 360 or 1,677 documents, and 200 with 0 while that follower was cut off.
- **Cause.** The short token had the epoch 0 and no shard. A read treats a token without shards as absent. Its unit test compared the token with that very value, instead of asking what it demands of a read.
- **Fix.** `CheckpointToken.shorten` gives a position to the index UUID 0, which makes a read wait for every acknowledged write. It keeps the branches of the long token there, so a successor refuses it until it has the proof of their epochs, and for good after `accept_loss`.
  Branches before the token's epoch are left out: they come from a 409 or a no-op on a shard whose last operation is older, and would make a replay's token useless after `accept_loss`. Release 0.4.0 reads this token correctly.
  The parser takes the empty token of 0.4.0 for that position too, since old nodes issue it during an upgrade.
- **Rejected.** Building it from the receiving node's cluster state. A follower can have changed its leader since the forwarded write was acknowledged, and one bulk can reach two leaders.
- **Same mistake.** `_delete_by_query` on a target without shards returned the empty token. On other targets it put its position on an arbitrary shard, so by reading its token was refused once retention had deleted that generation. Both now use the index UUID 0.
- **Cost.** A read with the short token waits as with `max_staleness=0`, as the manual always said.
- **Tests.** `system-tests/cases/writes/connector_11_short_header_token_promises_nothing.py`, `RestResponseTest` and `MinCheckpointTest`.
