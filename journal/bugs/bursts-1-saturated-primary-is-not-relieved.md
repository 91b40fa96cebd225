# bursts-1: a primary that saturates below twice the target rate is never relieved

Status: fixed

Found by a model, on 246 machines. Kind: hang. Trigger: ordinary load.

## How it shows

One stream was offered 70,000 events/s on nine nodes. Its primary accepted 28,000, and after 100 s the stream still had one shard.

## Cause

`PlacementGroups.isOverloaded` counted accepted events only.

## Fix

`BurstDetector`; see [bursts](../bursts.md).

## Test

`BurstDetectorTest`, and `system-tests/cases/overload/bursts_1_saturated_primary_is_not_relieved.py`.
