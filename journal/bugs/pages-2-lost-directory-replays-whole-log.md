# pages-2: a small node that lost a copy's whole directory can run out of memory at every start
Status: open

Found by the model that found [pages-1](pages-1-lost-file-replays-whole-log.md). Kind: crash. Trigger: a disk fault or an operator's deletion.

## Promise

A fault in one shard copy never stops its node.

## How it shows

A 1 GiB node's log holds 640 MiB of one copy's records. The node is killed, and that copy's directory is deleted. The start ends with
`OutOfMemoryError`. Nothing is lost, and the boot needs a larger heap. The log is at most about 1 GiB, so large heaps are not affected.

## Cause

A current copy without files looks like one that has never flushed, so the boot loads all its records. By reading, a directory that cannot
be listed has the same effect.

## Proposed fix, untested

Apply and flush committed records during the replay, and write the saved log as a stream. Dropping the oldest records is unsafe: after a
restart with a smaller heap they may never have been flushed.

## Test

`system-tests/cases/memory/pages_2_lost_directory_replays_whole_log.py`
