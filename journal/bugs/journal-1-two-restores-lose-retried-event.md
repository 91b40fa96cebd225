# journal-1: two restores lose both copies of a retried event

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: several faults.

## Promises

- A `create` replayed with the same id and `@timestamp` is stored once while retained, across rollovers and failovers, in any region.
- After a restore and `mark_restored`, the other members return every write that they hold.

## How it shows

Home and east both acknowledge an event, and east removes home's copy. West follows the removal but has paused the later generation. Home
and east are restored. Expected: one copy, since home's backup holds it. Actual: none in any region after `accept_loss`.

## Cause

DuplicateRemoval.removeEarlierCopies logs an unconditional delete in one shard that relies on a record of another. removeOnceReplicated
waits for any one follower, so another can hold the delete without the record.

## Proposed fix, untested

Possible. Name the later copy in the removal, and let a merge ignore a removal whose later copy the leader lacks after all reports. That
changes the record format. Waiting for every follower narrows the case, but a dark region would then block removals.

## Same mistake

None found.

## Test

`system-tests/cases/journal/journal_1_two_restores_lose_retried_event.py`
