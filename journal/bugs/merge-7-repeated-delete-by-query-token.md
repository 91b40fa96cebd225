# merge-7: the token of a repeated `_delete_by_query` does not cover the earlier deletions after a failover

Status: fixed

- **Found by** a model tester of merges.
- **How it showed.** The deletions were in home's tail. With the token of a repeated request a follower returned all five documents, under
  `allow_incomplete=true` and after `accept_loss`.
- **Cause.** The token asked for `max_staleness=0` against whichever cluster led.
- **Fix.** It also names the leader's epoch and base incarnation, as the mark of an index that never exists. Under any other leader it is
  checked like the token of an absent index, which needs a complete catalog and the proof of that epoch. The format is unchanged, and the
  last release applies that check too.
- **Same mistake.** `default_max_staleness` does not relax the check. Tokens of version 1 have no branch, and are not covered.
- **Cost.** After `accept_loss` the token of an earlier epoch always gets 503, even if its deletions had been followed.
- **Tests.** `MinCheckpointTest.tokenOfAllWritesNeedsItsLeaderOrTheProofOfItsEpoch`, and
  `DeleteByQueryTest.tokenNamesTheLeaderThatAcknowledgedEarlierDeletions`.
