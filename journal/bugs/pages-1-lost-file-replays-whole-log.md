# pages-1: a missing segment file makes a small node run out of memory at every start
Status: fixed

The model that fixed [memory-1](memory-1-replay-of-deleted-index.md) found it while looking for the same mistake. On a 1 GiB node whose log held
640 MiB of one copy's records, the copy's first segment file was deleted. The start ended with `OutOfMemoryError`.

## Cause

Files with a gap form no commit, so the copy's flushed end counted as 0. The boot, and then the saving of its log, loaded every record.

## Two fixes that were undone

Both took the flushed end from the remaining files' names once the log exceeded a sixteenth of the heap, and dropped the records before it. The first
counted the whole log, which caused [diskcheck-1](diskcheck-1-missing-file-discards-intact-log.md). The second counted the copy's own records. A
review showed that it still dropped records with which 034bf420 replaces the missing file of a shard's only copy. This bug loses nothing, since
the node starts with a larger heap, so it is the lesser one.

## Fix

No record is dropped. A replay that has loaded as much as the memory tail budget evicts the committed records, which no later entry can change
(`LogReplay.limitLoadedBytes`). The boot needs none of a failed copy's records. Setting the copy aside passes them through a temporary file into the saved
log, which is now written and read as a stream, and the salvage flushes while it replays. The saved log's format is unchanged.

## Same mistake

[pages-2](pages-2-lost-directory-replays-whole-log.md), and every read of a saved log, which loaded it whole.

## Cost

While a copy with many records is set aside, the disk holds them twice.

## Test

`ObsoleteLogTest.logThatExceedsTheHeapReplacesLostFiles`, which also requires every document, `SavedLogTest`, and
`system-tests/cases/memory/pages_1_lost_file_replays_whole_log.py`.
