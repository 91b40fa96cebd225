# memory-17: one large bulk to each of many shards runs out of memory

Status: fixed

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

## Fix

After a record of 4 KiB or more, `PrimaryWrites` waits for the apply, and then a worker drops the applied records under the writer lock.
The protocol loop and the applier never wait for that lock. A shard has at most one such task pending.

A release on the maintenance tick was rejected: it visits every shard, and what it leaves between two ticks grows with the write rate.

## Same mistake

`RetryDetector.unappliedRecords` referenced the same record for as long. The same task releases it.

## Cost

At most one timer and one worker task per record of 4 KiB or more; not measured. Smaller records still stay until the next write or the writer's
release, which spares single writes that task.

## Test

`DataNodeTest.primaryReleasesAnAppliedRecordWithoutAnotherWrite`
