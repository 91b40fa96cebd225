# memory-2: a primary without a majority retains the bodies of timed-out writes and runs out of memory

Status: fixed

Found by a model tester at commit 034bf420. Kind: crash. Trigger: ordinary fault.

## Promises

- A request that fits no heap budget gets 429 with `Retry-After`, and does not end the process.
- At the limits, a 1 GiB node answers no 500 and keeps no reservation.
- A write to a shard without a primary or majority is retried for `timeout` (1m per 4 MiB).

## How it shows

Kill both backups, and send the primary's node bulks of 30 MB of repetitive text with `timeout=200ms`, one at a time. Expected: 503 or 429
for each. Actual: OutOfMemoryError at about the 34th bulk, while the `requests` budget reports 0 bytes.

## Cause

`AcknowledgementQueue.addEntry` keeps an entry until a commit or `stop`. Its responder reaches the coordinator's request, and so the whole
body, through the future of `DataNode.write`. The coordinator times out and releases its reservation, but nothing removes the entry.
`PrimaryWrites.MAX_UNCOMMITTED_BYTES` counts only encoded record bytes, per shard.

## Fix

A log is stalled once records have waited for 2 s without any commit. Its primary then tells coordinators to keep new writes and retry.
After 10 s it answers the waiting ones with "possibly logged", so they end as 503 and never as 429. A coordinator also times out its call to
a local primary, which until then kept the request reachable.

Answering at 2 s was rejected: the retry must search the log, which can fail, and an ordinary slow fsync should cost only time.

## Same mistake

memory-3 is fixed with it. The uncommitted records of all shards together are limited by `WindowMemory` (memory-5).

## Cost

While a shard is stalled, its coordinators send each waiting write again every 100 ms, as during an election.

## Test

`system-tests/cases/memory/memory_2_timed_out_writes_retained.py`

It needs four nodes. With three, killing both backups also ends the controllers' majority, and the catalog lease then refuses the bulks before
they reach the primary.

`AcknowledgementQueueTest` covers the answers, and `DataNodeTest.primaryWithoutAMajorityAnswersPendingWritesAndLogsNoMore` the detection of the stall.
