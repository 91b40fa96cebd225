# memory-3: timed-out writes fill `forwarded_writes`, so healthy shards on that node answer 429

Status: open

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

## Proposed fix, untested

That of memory-2. Trap: releasing the reservation on a timer, while the entry still references the payload, turns the 429 into a crash. The
deadline must be short or come from the sender, or clients that keep retrying still fill the budget; a primary whose oldest entry is overdue
should answer new writes `Retry(false)` at once.

## Same mistake

None found.

## Test

`system-tests/cases/memory/memory_3_forwarded_writes_budget_retained.py`
