# memory-14: no-op updates grow a shard without bound

Status: fixed

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: plain use.

## How it shows

100 documents take 3.3 KB. After 500,000 updates that change nothing, the segments take 71 MB, still 45 s later with `erasure_delay` at 1 s.
With `detect_noop: false` the same updates are compacted away.

## Cause

`PrimaryWriter.planUpdate` logs each no-op with its paths. `LoadedShard.computeCompactionStatus` counts only replaced and deleted documents
as garbage, so `CompactionPlanner.computeDueMillis` never finds a plain index due.

## Fix

`CompactionStatus.emptyOperationCount` counts the operations since the compaction point that add no document. A compaction is due when they reach half
of the documents and sealed tombstones, and at least 1,000. In the script the shard returns to 3 KB.

## Same mistake

Deletes of missing documents count too. One tombstone per distinct id stays, as journal-29 describes.

## Cost

None measured.

## Test

`system-tests/cases/memory/memory_14_noop_updates_never_compacted.py`

`CompactionPlannerTest.operationsThatAddNoDocumentMakeACompactionDue` covers the rule, and `CompactionTest.statusCountsNoopUpdatesAndDeletesOfMissingDocuments` the count.
