# garbage-2: after a restore, a boot takes a deleted index for a forgotten one

Status: fixed

- **Found by** a model tester of [reorder-3](reorder-3-restored-empty-shard-keeps-objects.md) and [drill-1](drill-1-erasure-omits-orphaned-objects.md). 034bf420 has no list of orphans.
- **Kind.** Erasure. Trigger: a restore, then a boot between the deletion of an index and the deletion of its objects.
- **Promise.** Deleting an index deletes its objects.
- **How it shows.** The objects stay, a node logs that the controllers have no record of the index, and `_erasure` stays pending with `deleted_indices.object_store`.
- **Cause.** `MetadataRollbacks.isOrphaned` takes a generation above the boot's state version as proof of a forgotten upload. A restored shard continues the generations of the forgotten
  objects, which stay ahead of the state version until the cluster has made as many metadata changes as the restore lost. The list of [ratis-5](ratis-5-deleted-index-taken-for-orphan.md)
  holds only deletions that precede a boot's first sweep.
- **Fix.** From feature level 3 on, a cluster that was ever restored records every deletion in `MetadataHistory.deleted_indices`, and a sweep does not clear that list.
- **Cost.** Up to 2 KiB of metadata. The list holds the latest 256 indices, so the objects of earlier ones can still be kept and logged.
- **Second fix.** `_trust_local_log` can also leave generations ahead of the state version, and now has the same effect (`RestoreEvidenceTest.indexThatIsDeletedAfterAnAcceptedRollbackIsNoOrphan`).
- **Script.** `system-tests/cases/objects/garbage_2_deleted_index_taken_for_forgotten.py`
