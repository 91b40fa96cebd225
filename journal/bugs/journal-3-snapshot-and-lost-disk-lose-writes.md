# journal-3: an election without a reliable majority loses writes, and health is green

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: several faults.

## Promises

- A shard that may lack an acknowledged write is quarantined, and health is red.
- An acknowledged write survives any failover in the leader cluster.

## How it shows

With home-2 down, home-0 and home-1 acknowledge 100 documents. Home-0 returns from a snapshot, home-1 empty. Expected: a quarantine. Actual:
100 of 200, complete and green.

## Cause

Election.mayLackOperations counts an abstaining voter without a `lostLog` as accounted for, although its disk may be a snapshot.

## Proposed fix, untested

The writes are gone, but the silence can be fixed here: without a reliable majority, quarantine if any voter has an unknown loss. The cost
is an operator's call after a crash beside a lost disk. If a majority returns from snapshots, no evidence is left and no fix is possible.

## Same mistake

VoteGuard trusts a restarted controller's log in the same way once two others have answered.

## Test

`system-tests/cases/journal/journal_3_snapshot_and_lost_disk_lose_writes.py`
