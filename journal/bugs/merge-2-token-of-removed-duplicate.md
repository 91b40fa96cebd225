# merge-2: a `min_checkpoint` read with the token of a deduplicated event answers 200 without the event

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: several faults.

## Promises

- A `min_checkpoint` read holds the token's write in any region and epoch, or gets 503 after about 10 s, also after `accept_loss`.

## How it shows

X is in home's tail and is replayed on the new leader. One follower has the new generation paused. After the merge it answers X's first
token with 200 and no X, not 503.

## Cause

`DuplicateRemoval.removeOnceReplicated` waits for one follower only, and the token names only the earlier copy's shard.

## Proposed fix, untested

Record the later copy's shard and mark with the removal, and make a token read of that shard require them too. Waiting for every follower
would let a dark one block completion.

## Same mistake

None found.

## Test

`system-tests/cases/merge/merge_2_token_of_removed_duplicate.py`
