# journal-3: an election without a reliable majority loses writes, and health is green

Status: fixed

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: several faults.

## Promises

- A shard that may lack an acknowledged write is quarantined, and health is red.
- An acknowledged write survives any failover in the leader cluster.

## How it shows

With home-2 down, home-0 and home-1 acknowledge 100 documents. Home-0 returns from a snapshot, home-1 empty. Expected: a quarantine. Actual:
100 of 200, complete and green.

## Cause

Election.mayLackOperations counts an abstaining voter without a `lostLog` as accounted for, although its disk may be a snapshot.

## Fix

The writes are gone, so the fix ends the silence. An election without a reliable majority is refused if the voters that are removed, or whose lost
log is not covered, form a majority together with one abstaining voter. The shard is quarantined until an operator accepts the loss.

That alone would also stop a shard whose primary crashes during the hours in which a replaced disk downloads its copy. But a primary that accepts
the replacement holds everything that the lost log can have helped to commit. Its end therefore bounds the loss (`DamagedShards.limitLoss`), and a
voter that has reached that end makes the operator unnecessary.

## What no fix can detect

A whole majority that returns from snapshots looks like a power loss: [repair-1](repair-1-majority-of-snapshots.md). For evidence outside the votes,
see [repair-2](repair-2-old-disk-of-only-voter.md).

For the same reason two crashed nodes of three must both return: the missing one may be the only holder of a write. A node cannot prove that
its disk is no snapshot, so its vote cannot stand in.

## Same mistake

A removed voter beside a crashed one was trusted in the same way, and the same rule fixes it. `VoteGuard` trusts a restarted controller's log
once two others have answered; that is not changed here.

## Cost

- A lost disk or a removed node, together with a crash of a second voter, needs `accept_data_loss`, although usually nothing is lost. That includes a
  power loss that destroys one disk or corrupts the end of one log. `_remove` alone no longer restarts a shard whose other voter has crashed.
- A new reason in `REFUSE`, from feature level 3 on.
- `OldDiskTest`, `RandomFaultTest`, `NodeMaintenanceTest` and the simulator expected a crash beside an empty or removed disk to heal unaided, which is the state of this bug. Their operator
  now accepts the loss of a quarantined shard, and their checks still require every acknowledged write. Their faults are unchanged, except that the
  simulator damages no majority of copies while such an acceptance is in force.

## Test

`ElectionTest.unknownLossBlocksBesideACrashedVoter`, `OldDiskTest`, and `system-tests/cases/journal/journal_3_snapshot_and_lost_disk_lose_writes.py`.
`ElectionTest.crashesAloneNeverBlock` and `ScriptedRepairTest.crashOfThePrimaryWhileAnEmptyDiskWaitsForTheStoreNeedsNoOperator` limit the cost.
