# repair-2: an election ignores the evidence that a whole majority has returned on old disks

Status: fixed

Found by the model that fixed [journal-3](journal-3-snapshot-and-lost-disk-lose-writes.md), while looking for the same mistake. Kind: lost data. Trigger: the
restore of an only voter's disk, or of a majority's.

## Promise

A shard that may lack an acknowledged write is quarantined, and health is red.

## How it shows

A shard's only voter returns on a copy of its disk from before its previous boot. Its search replica holds 200 documents and is reset to the voter's 100.
Health is green.

## Cause

Unlike in [repair-1](repair-1-majority-of-snapshots.md), there are two kinds of evidence, and the election uses neither.

- The controllers know of a later boot. `BootValidator` only makes such a disk abstain, because a power loss between a registration and the write of the boot
  record looks the same.
- The search replica has a longer committed log. Only a repair [asks for it](writes-8-repair-prefers-empty-learner.md).

## Fix

If the controllers know of a boot that the winner's disk has missed, and no reliable majority has voted, the winner first takes the further committed records of every
other copy, as in a repair. It never truncates its own log for them: after a crash, acknowledged records can look uncommitted. This applies to the leader cluster,
from feature level 3 on.

Fetching in every election without a reliable majority was rejected, because a search replica that is down would block its shard after every crash. [repair-4](repair-4-search-replica-is-reset.md) asks only the live ones.

## What remains

Writes that no search replica or learner holds were still lost unnoticed: [stale-1](stale-1-missed-boot-is-not-reported.md). Since that fix, this rule and its cost apply
only to an old disk, or to a node without a confirmed boot.

## Cost

Such an election waits for every node with a copy of the shard, unless it is removed, and logs that as a `rebuild_failure`. A crash between a registration and the
write of the boot record causes the same wait.

## Test

`ScriptedRepairTest.votersOnDisksOfAnEarlierBootTakeTheRecordsOfASearchReplica`, and `system-tests/cases/writes/repair_2_old_disk_of_only_voter.py`.
