# stale-1: an only voter's disk from before its previous boot loses writes while health is green

Status: open

Found by the model that fixed [repair-2](repair-2-old-disk-of-only-voter.md), as what remains of it. Kind: lost data. Trigger: the restore of an only voter's disk,
or of a majority's.

## Promise

A shard that may lack an acknowledged write is quarantined, and health is red.

## How it shows

A shard's only copy returns on a disk from before its previous boot. It has 100 of 200 documents, and health is green.

## Cause

No disk holds the writes, but the controllers know of a later boot. That causes no quarantine, because a crash between a registration and the write of the
boot record leaves the same evidence, and would then need an operator although nothing is lost.

## Same mistake

These were read, not reproduced. The winner takes no records from a search replica, which is then reset, if:

- its disk is a snapshot from its latest boot, as in [repair-1](repair-1-majority-of-snapshots.md);
- it restarts once more before the election ends, so that its boot record is current again;
- only the other voters have missed a boot;
- its uncommitted records differ from the replica's.

## Proposed fix, untested

Let a node tell the controllers once its boot record is durable, and record an unknown loss for a disk from before such a boot. A design without a new command, not yet compiled:

- Once its boot record is durable, the node sends its session id in `ShardReports`, and starts its copies only after that commits.
- `NodeInfo` keeps the value across registrations.
- `BootValidator` records an unknown loss for an only copy whose disk has an older session. A crash during a boot cannot produce that evidence.

The only voter of repair-2 would then need `accept_data_loss`. A majority on old disks needs a further rule.

## Test

`system-tests/cases/writes/stale_1_missed_boot_of_only_copy.py`
