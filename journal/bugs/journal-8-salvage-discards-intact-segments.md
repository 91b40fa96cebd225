# journal-8: a repair gives up operations that are intact on two nodes, and idle files are never checked

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: several faults.

## Promises

- `_repair` starts a shard if nothing is missing, and otherwise deletes nothing.
- No unreadable file or log is deleted until another copy holds its operations or the loss is accepted.

## How it shows

With the store down, three copies of three segments each get one flipped bit in a different segment. Expected: `_repair` starts the shard
with 600 documents. Actual: health stays red, and `accept_data_loss` keeps 400, although the last 200 are intact on two nodes.

## Cause

Each voter salvages only the longest intact prefix of its own files. Damage to unread files also accumulated unnoticed, until the fix of
journal-10 made the background check read every file.

## Proposed fix, untested

Possible. Let the best prefix continue with other voters' intact files, whose records and digests it can check. Scrub the store's objects
at a low rate.

## Same mistake

None found.

## Test

`system-tests/cases/journal/journal_8_salvage_discards_intact_segments.py`
