# memory-2: a primary without a majority retains the bodies of timed-out writes and runs out of memory

Status: open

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

## Proposed fix, untested

Give entries a deadline, answer `Retry(record != null)` when it passes, and drop the responder and results. Traps: the record stays in the
log and may commit, so the answer must mean "possibly stored", never 429. Keep its bytes in `uncommittedBytes` until it commits; today the
responder subtracts them. Entries without a record also wait in the queue and count nothing.

## Same mistake

memory-3. `WriteForwarder.send` ignores `timeout` for a local primary. The 32 MiB of uncommitted records per shard have no limit per node.

## Test

`system-tests/cases/memory/memory_2_timed_out_writes_retained.py`

It needs four nodes. With three, killing both backups also ends the controllers' majority, and the catalog lease then refuses the bulks before
they reach the primary.
