# memory-4: a slow follower makes the leader's node run out of memory

Status: fixed

Found by a model tester at commit 034bf420. Kind: crash. Trigger: ordinary fault.

## Promises

- A request that fits no heap budget gets 429 with `Retry-After`, and does not end the process.
- Writes continue while a backup is slow or down, and when a primary fails.

## How it shows

A region follows 1,200 indices over a link of 30 Mbit/s. Each index takes a record of 0.9 MB and a small document. Expected: the follower
lags. Actual: the leader's node exits with OutOfMemoryError after about 1,000 bulks; a heap dump after 500 had 363 MiB in
`LogWindow.batches`. It survives at 1 Gbit/s, and survived one run at 2 Mbit/s.

## Cause

`ShardLog.evictAppliedRecords` keeps up to `ReplicationSettings.retainedBytes` (1 MiB) of applied records for a lagging feed. The limit is
per shard, and `MemoryAccounting` does not count these bytes.

## Fix

`WindowMemory` adds up the log windows of a node at each tick. Above 4% of the heap, no copy keeps applied records, and feeds read them from the index.

## Same mistake

The limit holds for the feeds of backups and search replicas too.

## Cost

A lagging subscriber causes more reads of the history.

## Test

`system-tests/cases/memory/memory_4_slow_follower.py`

The script depends on timing. `WindowMemoryTest.appliedRecordsAreNotKeptForASlowFollower` does not.
