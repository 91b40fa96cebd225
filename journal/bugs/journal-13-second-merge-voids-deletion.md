# journal-13: a second merge of a joiner's index voids the index's acknowledged deletion

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: several faults.

## Promises

- A deleted stream or index does not return, unless a later leader wrote in it.
- In a group, changes to templates, policies, settings, aliases and keys, and a user's deletions of streams and indices, are acknowledged once a majority of clusters holds them, or get 503 after 18 s.

## How it shows

Home merges west's `orders` while east lags. East is cut off, `DELETE /orders` gets 200, and east is promoted by force. No client writes.
Expected after the reconnection: no index. Actual: both documents in all three regions.

## Cause

IndexMerges.restartMerges repeats the merge, PageJoin.planNewWrite gives the documents origins of the new branch, and
DeletionCheck.hasWriteAfter takes them for later writes.

## Proposed fix, untested

Possible. Leave out of that check the records that carry a JoinerProgress mark, unless the joiner's index entered the catalog after the
tombstone.

## Same mistake

By reading, the repeated merge also orders after the former leader's deletes and updates of those documents, and so undoes them.

## Test

`system-tests/cases/journal/journal_13_second_merge_voids_deletion.py`
