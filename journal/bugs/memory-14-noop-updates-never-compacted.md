# memory-14: no-op updates grow a shard without bound

Status: open

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: plain use.

## How it shows

100 documents take 3.3 KB. After 500,000 updates that change nothing, the segments take 71 MB, still 45 s later with `erasure_delay` at 1 s.
With `detect_noop: false` the same updates are compacted away.

## Cause

`PrimaryWriter.planUpdate` logs each no-op with its paths. `LoadedShard.computeCompactionStatus` counts only replaced and deleted documents
as garbage, so `CompactionPlanner.computeDueMillis` never finds a plain index due.

## Proposed fix, untested

Count the operations since the compaction point that add no document, and add them to the garbage trigger. Traps: keep them out of
`garbageCount`, which `_erasure` reports, and exclude the reset itself and kept tombstones, or compactions repeat forever.

## Same mistake

A delete of a missing document is logged and replaces nothing.

## Test

`system-tests/cases/memory/memory_14_noop_updates_never_compacted.py`
