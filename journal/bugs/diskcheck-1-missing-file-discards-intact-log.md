# diskcheck-1: the records of other indices make a boot discard the log that could replace a missing file
Status: fixed

Found by a model tester of the disk fixes. Kind: lost data, a regression of the fix of [pages-1](pages-1-lost-file-replays-whole-log.md).
Trigger: a shard's only copy loses a segment file that the store lacks.

## Promises

- A sole voter is salvaged at once if nothing is missing.
- No log is deleted until another copy holds its operations or the loss is accepted.

## How it shows

An index of 100 small documents loses its first segment file. The log holds all of them, and 80 MiB of another index. 034bf420 starts with
100 documents. After that fix the shard was quarantined, `_repair` did not start it, and `accept_data_loss` kept none.

## Cause

`DiskRecovery.selectReplayStart` compared the size of the node's whole log with a sixteenth of the heap. Only the records of the damaged
copy are loaded.

## Fix

Counting each copy's own bytes left the same loss for a copy with many records, so the fix of pages-1 was undone, and the boot again replays every record.

## Cost

pages-1 was open again, until the replay was made to stream.

## Same mistake

None found.

## Test

`ObsoleteLogTest.logReplacesAMissingFileBesideManyRecordsOfAnotherIndex`
