# writes-12: a copy whose directory cannot be written is never replaced, and stops the node's next boot
Status: fixed

A model tester of the write path found it. One of three copies got mode 0500. After a minute of failed flushes it was `replaceable`, but
every attempt to set it aside failed. After the index was deleted, the node's next boot halted.

## Cause

`DamageDirectory.addCopy` wrote the saved log into the faulty directory and moved that to another parent. Both need write permission on
it. The boot treated a failed deletion of an obsolete copy as fatal.

## Fix

If either step fails, the saved log alone goes under `damaged/`, and the files stay in place. A salvage reads them there, and a boot keeps
them, until the damage is repaired. That needs feature level 3; see [diskcheck-4](diskcheck-4-rollback-deletes-files-left-in-place.md).

`ObsoleteFiles` deletes obsolete copies, downloads, scratch files and corrupt logs. After a failure it restores the owner's permissions
and tries once more. What remains is the health problem `undeleted_files`, and keeps the shard's erasure pending.

## Rejected

- *Only restoring the permission.* Another owner or an I/O error would fail in the same way.
- *Retrying deletions in the background.* A download directory is used again under the same name.

## Cost

None without a fault.

## Tests

`DataNodeTest.backupWhoseDirectoryCannotTakeTheSavedLogIsRebuilt` and `obsoleteFilesThatCannotBeDeletedAreReported`.
