# memory-5: a follower's primaries without a majority keep pulling until the node runs out of memory

Status: fixed

Found by a model tester at commit 034bf420. Kind: crash. Trigger: ordinary fault.

## Promises

- A request that fits no heap budget gets 429 with `Retry-After`, and does not end the process.

## How it shows

Kill two of a follower's three nodes, and write 600 MiB on the leader to the 18 or so shards whose follower primary is the third. Expected:
that node stops pulling. Actual, with 512 MiB heaps: OutOfMemoryError after about 45 s. With 1 GiB heaps and 1,000 MiB of writes it took 155
s (one run).

## Cause

`ReceiverSession.tryReleaseCredit` returns the credit of uncommitted batches after 10 s, so each session pulls another 16 MiB every 10 s.
`Subscription.onAppend` and `CopyIntake.findTarget` stop only at `maxBufferedBytes`, 64 MiB per shard, which no budget counts.
`ShardLog.writeCheckpoint` copies all these records again for each log segment.

## Fix

`WindowMemory` adds up the windows of the logs in which nothing has committed for 2 s. Above 4% of the heap, a follower's primary pulls only
if it commits and a majority has just confirmed it. Above twice that, none pulls and the node refuses writes with 429, because a majority with hung
disks still confirms.

## Same mistake

The same limit covers a leader's uncommitted records.

## Cost

Above the second limit, healthy shards on that node wait for the stalled ones. The fix of overload-1 stops the stalled ones before it.

## Test

`system-tests/cases/memory/memory_5_follower_without_majority.py`

`FollowerCreditTest.stalledShardsStopPullingAtTheLimitOfTheNodeAndThenCatchUp` and `WindowMemoryTest` cover the limits.
