# journal-5: a restored leader with a slow clock loses a new write to an older deletion

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: several faults.

## Promises

- An acknowledged write survives any failover in the leader cluster.
- After a boot, a cluster with followers or a group waits one lease, and a leader repeats no generated id, `_primary_term` or token.

## How it shows

Back home up, restart it, delete document 1. Restore home with its clock an hour behind, its store down and east unreachable. Put document 1
(200) and reconnect. Expected: the document. Actual: it is in neither region, and there is no conflict entry.

## Cause

Incarnations.beginAbove takes the maximum of the restored number plus one and the wall clock, so the new branch orders before the forgotten
one.

## Proposed fix, untested

Partly possible. After a boot, acknowledge only once the store or a member has confirmed the highest incarnation; without a group that costs
availability. At least, a leader that learns of a higher incarnation of its own should log its writes since the boot again before it merges.

## Same mistake

Catalog origins use the same order, so by reading a policy or a revocation can lose too.

## Test

`system-tests/cases/journal/journal_5_restored_leader_with_slow_clock.py`
