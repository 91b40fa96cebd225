# stalls-3: a node with a hung disk keeps its primaries and refuses their writes

Status: fixed

Found by a model tester at commit 034bf420. Kind: hang. Trigger: ordinary fault.

## Promises

- Writes continue while a backup is slow or down, and when a primary fails.

## How it shows

40 to 60 s into the hang, 0 of 78 bulks were complete, and a third of the items got 429.

## Cause

`PrimaryWrites` refuses, and the controller moves no primary, although health already reports `disk_stalled`.

## Fix

`ImpairmentDetector` compares the nodes' fsync waits in rounds, and records a node that is much slower than most as impaired
([rules](../../docs/placement.md#impaired-nodes)). Placement treats it like a node with a full disk, so its primaries use the ordinary handover,
which needs no local fsync. If a hung node does not hand over, the controller starts elections without it.

Rejected: the shard survey as the carrier, because it reads index statistics, which a hung disk can block. Also rejected: marking the node dead,
which would start the replacement of its copies.

## Same mistake

stalls-4, stalls-5 and stalls-6 are fixed by the same detector. A node that is merely slow, for example one that gets little CPU time, keeps its
primaries: it delays writes and fails none.

## Cost

One small request per node and second. A node gets its primaries back 20 s after its disk works again, at the earliest. Needs feature level 3.

## Test

`ImpairmentDetectorTest`, and `system-tests/cases/stalls/stalls_3_hung_disk_refuses_writes.py`, since only a preloaded library can hang an fsync.
