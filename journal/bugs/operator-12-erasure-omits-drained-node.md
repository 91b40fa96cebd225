# operator-12: `_erasure` reports completion while a drained node's log holds the document

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: operator action.

## Promises

- A deleted or replaced document leaves every region's segments, term directories, logs and store within twice the erasure delay plus compaction time.
- `_erasure` lists each shard and silent copy that may still hold such a document.

## How it shows

Drain the node with the only copy, delete a document and compact, with an erasure delay of 2 s. `_erasure` reports `pending: false`, and the
running drained node's log still holds the value.

## Cause

ErasureReport.addShardIfPending sees only current copies. LogRetention keeps a removed copy's records for up to an hour.

## Proposed fix, untested

Request an erasure of the log when a copy is removed, and report the node until it is done.

## Same mistake

Rebalancing and a lower replica count also remove copies.

## Test

`system-tests/cases/operator/operator_12_erasure_omits_drained_node.py`
