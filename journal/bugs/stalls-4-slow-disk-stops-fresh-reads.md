# stalls-4: one hung disk stops fresh reads in every region

Status: fixed

Found by a model tester at commit 034bf420. Kind: hang. Trigger: ordinary fault.

## How it shows

153 of 153 `max_staleness=2s` counts on healthy nodes got 503, while every bulk succeeded.

## Cause

`CopyStatus` advances freshness only when the primary has applied, which needs its own fsync, and `Feed` passes that value to every copy.

## Fix

The node hands its primaries over, as in stalls-3. The rule also covers fsyncs of 5 s. Until then it
[vouches for its committed end](../one-slow-node.md), which it need not have applied.

## Cost

A node whose fsyncs take 5 s loses its primaries, even if its disk then recovers.

## Test

`ImpairmentDetectorTest`, and `system-tests/cases/stalls/stalls_4_slow_disk_stops_fresh_reads.py`.
