# memory-9: sealing many shards at once runs out of memory
Status: fixed

A model tester of memory limits found it on a 1 GiB node with 32 processors. Each of 32 indices had two documents of 3.8 MB with
unindexed arrays. One `_forcemerge` of all of them ended the node with `OutOfMemoryError`.

## Cause

A sealed file took the writers' permits only for its longest column. Its rows counted nothing, although a row of digits takes about 40
times its source. `_forcemerge` runs one compaction per processor, whatever the heap.

## Fix

`Compactor` bounds the sources of one row block from the operations' headers, and the file takes a permit for each of those bytes, up to
three quarters of the budget. A sealed source, and an operation of over 256 KB, count as the largest. The blocks of origins are now built
under the permits too, and `RowVerifier` counts the value ranges of the rows that it keeps.

## Rejected

*Permits for the largest allowed document in every file.* That is most of the budget, so all sealing would be serial.

## Cost

Sealing reads the operations' headers once more. A node seals about one shard at a time per 200 MiB of heap, and only one if the
shard has sealed files to rewrite or very large documents. The time was not measured.

## Test

`CompactorTest`.
