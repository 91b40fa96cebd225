# journal-22: a record that no copy can apply causes election rounds without a bound

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: hang. Trigger: several faults.

## Promises

- A fault in one shard copy never stops its node; the copy is set aside and rebuilt.
- A shard that may lack an acknowledged write is quarantined, and health is red.

## How it shows

Before that commit the quarantine took 8 to 336 terms. It now takes two, but a backup whose apply is slower than an election still causes
another round.

## Cause

An elected backup gives the record to the emptied copies before it has applied it. Nothing counts failures at one position
(CopyFailurePolicy).

## Proposed fix, untested

Possible. Quarantine after a few failures at the same sequence number.

## Same mistake

None found.
