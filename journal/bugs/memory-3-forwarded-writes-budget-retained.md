# memory-3: timed-out writes fill `forwarded_writes`, so healthy shards on that node answer 429

Status: fixed

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: ordinary fault.

## Promises

- At the limits, a 1 GiB node answers no 500 and keeps no reservation.
- Writes continue while a backup is slow or down, and when a primary fails.

## How it shows

Of four nodes, kill the two backups of one shard; the controllers keep their majority. Send that shard 145 MB in bulks with `timeout=200ms`
through the other live node, and stop. Expected: a healthy index on the primary's node takes writes. Actual: a write of 100 KB gets 429 for
all 40 s of the check, and `forwarded_writes` holds 107,333,294 of 107,374,180 bytes with no request in progress.

## Cause

As memory-2. `WriteForwarder.handleRequest` releases its reservation only when the local write completes, and the `AcknowledgementQueue`
never answers.

## Fix

That of [memory-2](memory-2-timed-out-writes-retained.md): a stalled primary takes no more writes after 2 s, and answers the others after 10 s.

## Same mistake

None found.

## Cost

Writes that arrive in the first 2 s of a stall can hold `forwarded_writes` for up to 10 s.

## Test

`system-tests/cases/memory/memory_3_forwarded_writes_budget_retained.py`

`AcknowledgementQueueTest` covers the answers.
