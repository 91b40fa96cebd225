# journal-7: retention can delete early around the upgrade

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: lost data. Trigger: several faults.

## Promises

- No wrong wall clock deletes early or stops rollover or retention.

## How it shows

By reading. While a first-release node leads the controllers, its wall clock applies policies. A clock jump between two creations under that
release also stays in the ages after the upgrade.

## Cause

The old code, and IndexAges, which converts differences of stored wall-clock times.

## Proposed fix, untested

None for the old binary, though upgraded controllers could take the Raft leadership. For the second case, start the retention of old indices
at the upgrade, which keeps them for up to one more period.

## Same mistake

None found.
