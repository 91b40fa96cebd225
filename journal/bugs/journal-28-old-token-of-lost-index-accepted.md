# journal-28: a version 1 token of a lost index is accepted

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: several faults.

## Promises

- A `min_checkpoint` read holds the token's write in any region and epoch, or gets 503 after about 10 s, also after `accept_loss`.
- Data and tokens of a release work in every later release.

## How it shows

Under the previous release, back up, write to a new index and keep the token. Restore, upgrade, and create the index again. Expected for a
read with the token: 503. Actual: 200 without the write.

## Cause

MinCheckpoint.coversIndexOrigins is true for a token without origins, so an absent index counts as deleted.

## Proposed fix, untested

For such a token, count an absent index as deleted only if its UUID has a tombstone. Old tokens of expired or unfollowed indices then get
503.

## Same mistake

None found.

## Test

`system-tests/cases/journal/journal_28_old_token_of_lost_index_accepted.py`
