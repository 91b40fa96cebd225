# memory-1: after an index is deleted, a killed node runs out of memory at every start
Status: fixed

A model tester of memory limits found it on a 1 GiB node. One index took 640 MiB of records while another took a few writes, which kept
the log's segments. After the large index was deleted and the node killed, every start ended with `OutOfMemoryError`.

## Cause

A deleted copy has no files, so the replay took all its records for unflushed and kept them in the heap. `BootValidator` dropped the copy
only afterwards. The log may grow to four times the budget of the tails.

## Fix

The boot reads the log twice. The first pass checks it and finds the copies' ids, but keeps no record. Once the node has the cluster
state, the second pass loads the records of the current copies alone. Nothing on the disk changes, so a disk that was already in this
state boots. If the second pass finds other current copies than the first, as it can on a faulty disk, it is repeated.

The same rule covers a copy that moved away, was replaced by a rebuild or was set aside, and the scan of a damaged log.

## Rejected

- *Skipping copies without a directory.* A live copy that has never flushed has none.
- *A log entry for the removal.* It follows the records, and existing disks lack it.

## Cost

A boot reads up to 1 GB of log a second time, usually from the page cache.

## Test

`ObsoleteLogTest`. The simulator boots in the same two passes.
