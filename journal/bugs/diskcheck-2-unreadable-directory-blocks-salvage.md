# diskcheck-2: an only copy whose directory cannot be listed is never salvaged
Status: fixed

Found by a model tester of the disk fixes. Kind: broken promise, a gap in the fix of [writes-12](writes-12-unwritable-copy-directory.md).
Trigger: a fault of one copy's directory. Nothing is lost.

## Promises

- A sole voter is salvaged at once if nothing is missing.
- `accept_data_loss` starts a shard with the operations before the first lost one.

## How it shows

The store has 20 documents and the log all 25. With mode 0000 on the copy's directory, the boot sets the copy aside, and every salvage fails,
also after `accept_data_loss`. With the directory deleted, the shard starts with 25 documents.

## Cause

`CommitVerifier.listIntactPrefix` skips a file that it cannot read, but throws if it cannot list the directory. `Rebuild.salvageCopy` then fails
before it considers the stored commit.

## Fix

A directory that cannot be listed has no intact files, so the salvage starts from the stored commit. The election still quarantines a shard that lacks
operations, and the directory stays until the shard has started.

## Same mistake

`CopyRebuild.stageLinks` failed if an intact file could not be linked. It now copies such a file.

## Cost

None.

## Test

`CommitVerifierTest.directoryThatCannotBeListedHasNoIntactFile`, and `system-tests/cases/journal/diskcheck_2_unreadable_directory_blocks_salvage.py`.
