# memory-17: one large bulk to each of many shards runs out of memory

Status: open

Found by a model tester at commit 034bf420. Kind: crash. Trigger: plain use.

## Promises

- A request that fits no heap budget gets 429 with `Retry-After`, and does not end the process.
- At the limits, a 1 GiB node answers no 500 and keeps no reservation.

## How it shows

On one node, four clients write one bulk of 0.8 MB to each of 1,400 indices. Expected: 200 or 429, as when the same bulks go to 20 indices.
Actual: OutOfMemoryError after about 870 bulks, in 12 s.

## Cause

`PreparedDocuments.removeApplied` runs only at the shard's next write, so each writer keeps its last record until
`PrimaryWrites.tryReleaseWriter`, 15 to 30 s later. No budget counts it. In a heap dump after 500 records of 0.7 MB, `recordsByFirstSeqNo`
held 332 MiB.

## Proposed fix, untested

Drop applied records after the apply or on the maintenance tick. Trap: they are guarded by the writer lock, for which the protocol loop must
not wait.

## Same mistake

`RetryDetector.unappliedRecords` references the same record for as long, so both must release it.

## Test

`system-tests/cases/memory/memory_17_last_record_of_each_writer.py`
