# pages-2: a small node that lost a copy's whole directory can run out of memory at every start
Status: fixed

Found by the model that found [pages-1](pages-1-lost-file-replays-whole-log.md). Kind: crash. Trigger: a disk fault or an operator's deletion.

## Promise

A fault in one shard copy never stops its node.

## How it shows

A 1 GiB node's log holds 640 MiB of one copy's records. The node is killed, and that copy's directory is deleted. The start ends with
`OutOfMemoryError`. Nothing is lost, and the boot needs a larger heap. The log is at most about 1 GiB, so large heaps are not affected.

## Cause

A current copy without files looks like one that has never flushed, so the boot loads all its records. By reading, a directory that cannot
be listed has the same effect.

## Fix

The replay evicts committed records, as for [pages-1](pages-1-lost-file-replays-whole-log.md). If those directly follow the files of an intact copy, the
boot reads the log again, applies and flushes them (`BootFlusher`), and then loads the rest. That also covers a restart with a smaller heap. After damage to the
log, only a shard's only copy takes records from the later frames, as before.

A record that cannot be applied sets its copy aside. On a full disk the boot deletes obsolete copies and retries.

## Rejected

Dropping the oldest records: after a restart with a smaller heap they may never have been flushed.

## Cost

Such a boot reads the log twice more, and indexes on one thread before the node serves.

## Test

`ObsoleteLogTest.logThatExceedsTheHeapReplacesLostFiles`, and `system-tests/cases/memory/pages_2_lost_directory_replays_whole_log.py`.
