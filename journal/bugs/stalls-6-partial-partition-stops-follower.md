# stalls-6: one node without its cross-region link stops a follower's shards

Status: open

Found by a model tester at commit 034bf420. Kind: hang. Trigger: ordinary fault.

## How it shows

After 60 s the follower had 20,080 of 28,800 events and refused every fresh read. It reported `lag_operations: 0` and green health.

## Cause

`SourceTarget` pulls only from primary to primary, and neither role moves.

## Test

`system-tests/cases/stalls/stalls_6_partial_partition_stops_follower.py`
