# journal-8: a repair gives up operations that are intact on two nodes, and idle files are never checked

Status: fixed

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

## Fix

In a repair, each voter continues its intact prefix with records from every copy, up to the start of its saved log. A node answers from its
current copy, or else from the intact pages of the files that it has set aside. Records are fetched instead of files, because copies flush at
different points. Each request names the digest so far, and the saved log is not replayed if the voter's own files show another digest at that point.

If the store is unreachable, the salvage now succeeds when the copies reach the stored commit's end.

## Same mistake

A search replica or learner that held the missing records was ignored too. It is now a source like any other.

## Cost

A new request, `REPAIR_FETCH`, from feature level 3 on. Each damaged voter indexes the records after its first damaged file again.

## Test

`DamageRepairTest.repairCombinesTheIntactFilesOfAllVoters`, and `system-tests/cases/journal/journal_8_salvage_discards_intact_segments.py` for
damaged pages.
