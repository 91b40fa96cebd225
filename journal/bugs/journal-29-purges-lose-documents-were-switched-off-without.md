# journal-29: purges lose documents, and were switched off without a diagnosis (dormant)

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: lost data. Trigger: several faults.

## Promises

- A merged document is as if both clusters' operations ran in origin order, 404 deletes and `noop` updates included.

## How it shows

Seeds 8000165, 8028620 and 8082030 at cfa9ef49 lost a document, kept a deleted field and lost a field. Nobody traced them.

## Cause

The journal's guess is that two indices of one name hold records of one branch, so marks do not say which index they describe. Merges still
rely on those marks.

## Proposed fix, untested

Trace the seeds, to show that they need a purge. Keep `Purges.IS_ENABLED` false; an index with ever new, deleted ids then grows without a
bound.

## Same mistake

TailImport.computeFinalMarks and MinCheckpoint.getMarks also mix the marks of two indices.
