# pages-1: a missing segment file makes a small node run out of memory at every start
Status: fixed

The model that fixed [memory-1](memory-1-replay-of-deleted-index.md) found it while looking for the same mistake. On a 1 GiB node whose log held
640 MiB of one copy's records, the copy's first segment file was deleted. The start ended with `OutOfMemoryError`.

## Cause

Files with a gap form no commit, so the copy's flushed end counted as 0. The boot, and then the saving of its log, loaded every record.

## Fix

If the logged records of such copies exceed a sixteenth of the heap, the flushed end is the highest end among the remaining files' names, as
for a corrupt file. The first version counted the whole log, which caused [diskcheck-1](diskcheck-1-missing-file-discards-intact-log.md).
[pages-2](pages-2-lost-directory-replays-whole-log.md) is the case without any file.

## Cost

That many records no longer replace the missing file of a shard's only copy. That shard then needs the store or a backup, as it does once the log
has been trimmed.

## Test

`ObsoleteLogTest.nodeStartsWithMoreFlushedRecordsOfAMissingFileThanItsHeapHolds`.
