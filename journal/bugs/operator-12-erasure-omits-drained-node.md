# operator-12: `_erasure` reports completion while a drained node's log holds the document

Status: fixed

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: operator action.

## Promises

- A deleted or replaced document leaves every region's segments, term directories, logs and store within twice the erasure delay plus compaction time.
- `_erasure` lists each shard and silent copy that may still hold such a document.

## How it shows

Drain the node with the only copy, delete a document and compact, with an erasure delay of 2 s. `_erasure` reports `pending: false`, and the
running drained node's log still holds the value.

## Cause

ErasureReport.addShardIfPending sees only current copies. LogRetention keeps a removed copy's records for up to an hour.

## Fix

When a copy is removed, `CopyLeftovers` requests an erasure of the log and of the term directory. `_erasure` now asks every data node about
every shard. It lists a node until those erasures and the deletion of the copy's files have finished. For a shard that has ever deleted or
replaced a document, it also lists a node that does not answer, because that node may have been down when its copy was removed.

Cost: the removal of a copy flushes every copy of its node, at most once a minute, and `_erasure` lists the shard until then. A data node that
is down keeps `_erasure` pending until it returns or is removed. The answer of a node has four new fields, which earlier releases leave out.

## Same mistake

Rebalancing and a lower replica count take the same path. A boot requests the erasure for each former copy that its log mentions. A node
without a copy is also listed for set-aside and orphaned files, and for the term hashes that it had before a restart.

## Test

`DataNodeTest.recordsOfARemovedCopyAreReportedUntilTheyLeaveTheLog`, `ErasureReportTest`, and
`system-tests/cases/operator/operator_12_erasure_omits_drained_node.py`.
