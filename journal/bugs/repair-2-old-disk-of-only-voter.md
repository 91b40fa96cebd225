# repair-2: an election ignores the evidence that a whole majority has returned on old disks

Status: open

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

## Proposed fix, untested

Let a node tell the controllers once its boot record is durable, and record an unknown loss for a disk from before such a boot. The quarantine then
lets `accept_data_loss` fetch the search replica's records. Fetching them in every election without a reliable majority is not safe by itself: the replica may
hold a tail that the shard has rolled back, and a node that never finishes its boot would block the shard.

## Test

`system-tests/cases/writes/repair_2_old_disk_of_only_voter.py`
