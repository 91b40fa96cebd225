# memory-5: a follower's primaries without a majority keep pulling until the node runs out of memory

Status: open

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

## Proposed fix, untested

Limit the uncommitted window bytes per node, and test that in `onAppend` and `findTarget`. Traps: stop only the shards that hold uncommitted
records, so that healthy ones keep following, and leave room for the checkpoint's copies.

## Same mistake

memory-4; `PrimaryWrites.MAX_UNCOMMITTED_BYTES` on a leader.

## Test

`system-tests/cases/memory/memory_5_follower_without_majority.py`
