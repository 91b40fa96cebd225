# stalls-5: two nodes that cannot reach each other fail all their bulks

Status: open

Found by a model tester at commit 034bf420. Kind: hang. Trigger: ordinary fault.

## Promises

- Writes continue while a backup is slow or down, and when a primary fails.
- A write to a shard without a primary or majority is retried for `timeout` (1m per 4 MiB).

## How it shows

40 to 60 s after the cut, each bulk through either node waited for its whole timeout, and a third of its items got 503. Health was green,
and both nodes reported that they were writable.

## Cause

`WriteOperation` sends only to the primary, and reports no failure to the controller.

## Test

`system-tests/cases/stalls/stalls_5_partial_partition_fails_bulks.py`
