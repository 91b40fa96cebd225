# repair-1: a majority of voters that returns from snapshots loses the later writes while health is green

Status: open

Found by the model that fixed [journal-3](journal-3-snapshot-and-lost-disk-lose-writes.md), as what remains of it. Kind: lost data. Trigger: the restore of
a majority of a shard's disks.

## Promises

- A shard that may lack an acknowledged write is quarantined, and health is red.
- An acknowledged write survives any failover in the leader cluster.

## How it shows

With home-2 down, home-0 and home-1 acknowledge 100 documents after snapshots of their disks. Both return from the snapshots. The shard has 100 of
200 documents, complete and green.

## Why no fix is possible

No disk holds the writes, so they cannot be kept. Nor can the loss be noticed: every disk is, byte for byte, what a power loss at the time of the
snapshots would have left. A rule that stops this cluster also stops it after every power loss. The same holds for a shard's only voter.

The election begins an incarnation, so a follower that has the writes returns them. Where other evidence survives, see
[repair-2](repair-2-old-disk-of-only-voter.md).

## Review

A model reviewer found that the argument holds only for writes that were not uploaded. With a `_flush` after the later writes, the script still gives 100 of 200
and green health, while the store holds that commit. `Candidate` restores only the commit that the catalog names, and here the controllers' disks were restored too.

A partial fix is possible, and was not attempted: after a boot, compare each shard's log with the manifests whose generation is above the boot's state version, and
restore or quarantine it. Elections would then depend on the store. The counter in [journal-14](journal-14-reads-claim-to-be-complete-after-restores-force.md) would detect the restore too.

## Test

`system-tests/cases/journal/repair_1_majority_of_snapshots.py`
