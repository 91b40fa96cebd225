# operator-11: a cancelled download stays in `rebuilds/`, with erased documents

Status: fixed

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: plain use.

## Promises

- A deleted or replaced document leaves every region's segments, term directories, logs and store within twice the erasure delay plus compaction time.
- `_erasure` lists each shard and silent copy that may still hold such a document.

## How it shows

Remove a search replica during its download, delete a document and compact. `_erasure` reports `pending: false`, and a segment under
`rebuilds/` still holds the value.

## Cause

CopyRebuild.close deletes only the salvage directory. DataDirectory.deleteRebuildsExcept runs only at a boot.

## Fix

`CopyLeftovers` deletes a shard's directory in `rebuilds/` once no rebuild runs and the copy is removed or started. It does so under the lock
that a download holds until its last thread has ended. A failed rebuild keeps the directory, so that the next one resumes. `_erasure` lists a
node while the directory exists and the shard has ever deleted or replaced a document. No cost.

## Same mistake

A copy that stays, and no longer needs its download, loses it at its next compaction at the latest.

## Test

`DataNodeTest.downloadOfARemovedCopyIsDeleted`, `ErasureReportTest`, and `system-tests/cases/operator/operator_11_cancelled_download_stays.py`.
