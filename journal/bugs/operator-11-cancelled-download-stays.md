# operator-11: a cancelled download stays in `rebuilds/`, with erased documents

Status: open

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: plain use.

## Promises

- A deleted or replaced document leaves every region's segments, term directories, logs and store within twice the erasure delay plus compaction time.
- `_erasure` lists each shard and silent copy that may still hold such a document.

## How it shows

Remove a search replica during its download, delete a document and compact. `_erasure` reports `pending: false`, and a segment under
`rebuilds/` still holds the value.

## Cause

CopyRebuild.close deletes only the salvage directory. DataDirectory.deleteRebuildsExcept runs only at a boot.

## Proposed fix, untested

Delete the directory once the copy is removed or needs no rebuild, after the download's threads have ended.

## Same mistake

CopyErasure.advanceErasedEnd ignores `rebuilds/` for a copy that stays.

## Test

`system-tests/cases/operator/operator_11_cancelled_download_stays.py`
