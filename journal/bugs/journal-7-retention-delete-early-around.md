# journal-7: retention can delete early around the upgrade

Status: fixed

Found by a model tester at commit 034bf420, by reading. Its test reproduces it. Kind: lost data. Trigger: several faults.

## Promises

- No wrong wall clock deletes early or stops rollover or retention.

## How it shows

By reading. While a first-release node leads the controllers, its wall clock applies policies. A clock jump between two creations under that
release also stays in the ages after the upgrade.

## Cause

The old code, and IndexAges, which converts differences of stored wall-clock times.

## Fix

The retention of an index that has only wall-clock times starts at the upgrade, or when a follower first mirrors it. A jump cannot be told
from a period without creations, so no smaller rule is sound. Clusters that 034bf420 has upgraded already store the time of their upgrade.

What a controller of the first release deletes while it still leads is that release's behaviour, which no later code can change.
docs/lifecycle.md states it.

## Cost

Indices of the first release are kept for up to one more retention period, which can double the stored data once.

## Test

`RetentionTest.clockJumpBetweenTwoCreationsOfTheFirstReleaseAddsNoAge`. Two tests there required that stored wall-clock ages count, and
now require the later deletion.
