# ratis-5: an index that is created and deleted before a boot's first sweep keeps its objects for good

Status: fixed

Found by a model tester of the object store. Kind: broken erasure. Trigger: the cluster boots while its store is down, so that the sweep backs off, by up to
ten minutes. Meanwhile an index is uploaded and deleted, and the node that sweeps restarts. 034bf420 has no list of orphans.

## Promise

Deleting an index deletes its objects.

## How it shows

Both objects of the deleted index stay, and a node logs that the controllers have no record of it.

## Cause

`MetadataRollbacks.isOrphaned` takes every unknown index with a generation above `unswept_boot_version` for forgotten, including those that were uploaded
and deleted after the boot. Only `MaintenancePlanner.removedShards`, in the sweeper's memory, tells them apart. Once in `orphaned_indices`, the index stays there.

By reading, `StoreMaintenance.sweepDeletedShards` also drops that list when a deletion fails, as each does for 10 s after the store has returned.

## Fix

While `unswept_boot_version` is present, the controller records deleted indices in `MetadataHistory.deleted_indices`, and those are never orphans. The
full listing that follows a failed deletion therefore deletes them too.

Cost: up to 2 KiB of metadata until the first sweep. The list holds the latest 256 indices; the objects of earlier ones can still be kept and logged.

## Test

`system-tests/cases/objects/ratis_5_deleted_index_taken_for_orphan.py`
