# memory-8: reading compressible sealed documents runs out of memory
Status: fixed

A model tester of memory limits found it on a 1 GiB node. It sealed 600 documents of 3 MB of repeated text and got them one at a time.
The node ended with `OutOfMemoryError` after about 320 gets.

## Cause

`SealedRows` weighed an open row block by its compressed length. The block then kept its decompressed literals, so `BlockCache` counted
3 MB as about 5 KB. It also kept its decompressed shapes, and the file's row dictionary after the cache had evicted that.

## Fix

The cache owns only a block's stored bytes, and refers to the open block weakly. Nothing that a block decodes can then exceed its weight.

A cached mapping counted 256 bytes per field whatever its size. It now also counts its JSON text and tree. The other decoded blocks
(terms, arrays, ordinals, column headers) count the arrays that they keep, and allocate nothing later.

## Rejected

*Adding the original lengths to the weight.* That leaves the dictionary out. Counting it in every block would leave room for few blocks.

## Cost

A cached block is opened again after each garbage collection, which decodes its column headers and literals. This was not measured.

## Test

`SealedReadMemoryTest`.
