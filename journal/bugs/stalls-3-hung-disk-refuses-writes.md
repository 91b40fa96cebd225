# stalls-3: a node with a hung disk keeps its primaries and refuses their writes

Status: open

Found by a model tester at commit 034bf420. Kind: hang. Trigger: ordinary fault.

## Promises

- Writes continue while a backup is slow or down, and when a primary fails.

## How it shows

40 to 60 s into the hang, 0 of 78 bulks were complete, and a third of the items got 429.

## Cause

`PrimaryWrites` refuses, and the controller moves no primary, although health already reports `disk_stalled`.

## Test

`system-tests/cases/stalls/stalls_3_hung_disk_refuses_writes.py`
