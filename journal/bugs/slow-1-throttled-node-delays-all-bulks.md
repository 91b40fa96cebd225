# slow-1: a throttled node keeps its primaries, and every bulk runs at its pace

Status: fixed

Found by a model tester. Kind: hang. Trigger: ordinary fault.

## How it shows

One of three nodes ran for 50 ms of each second. The clients of the other two completed 65 bulks in 20 s instead of 1,344, and health was green.

## Cause

The node's heartbeats arrived within the 2 s that make it dead, and `ImpairmentDetector` knew only disks and links.

## Fix

The impairment `THROTTLED`; see [slow nodes](../slow-nodes.md). The same clients then completed 1,813 bulks in 20 s, against 1,675 before the fault.

## Test

`SlowNodeDetectorTest`, and `system-tests/cases/stalls/slow_1_throttled_node_delays_all_bulks.py`.
