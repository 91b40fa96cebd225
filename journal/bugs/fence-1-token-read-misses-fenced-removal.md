# fence-1: a `min_checkpoint` read does not notice a removal whose fence is a check round

Status: fixed

- **Found by** the author of [check rounds](../id-checks.md), reading the code 20 minutes after that change. Kind: wrong answer. No release had it, and no run showed it.
- **Cause.** `RemovalWatch` took a new write index as the sign that a removal had come and gone during a read ([residual-33](residual-33-token-read-misses-both-copies.md)). The fence no longer created one, so a read
  that spanned a whole import and removal could miss both copies of its token's event. The simulator does not run the watch, and its unit test made the rollover itself.
- **Fix.** The watch holds the write index's check round too.
- **Test.** `TailSourcesTest.fenceOfARemovalChangesTheWatchOfAReadInEveryRegion`.
