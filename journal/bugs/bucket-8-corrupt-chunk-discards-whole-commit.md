# bucket-8: one corrupt chunk makes a repair discard the whole stored commit

Status: open

Found by a model tester of the object store. Kind: lost data. Trigger: a lost node and a corrupt object.

## Promises

- `accept_data_loss` starts a shard with the operations before the first lost one. If no voter is left, it restarts from the stored commit.

## How it shows

A stored commit has one file with 500 events and a later one with a single document. The later file's chunk is corrupt, and the node of the
only copy is lost. After `_remove` and `_repair?accept_data_loss=true`, the shard starts empty.

## Cause

A download yields the whole commit or nothing, and `Candidate.restoreOrDiscardCommit` then discards it. Only local files are salvaged up to
the first damaged one.

## Proposed fix, untested

Before discarding, download every intact file, and install the run that `CommitVerifier.listIntactPrefix` selects.

## Same mistake

A salvage falls back from a damaged stored commit to the local files alone: [journal-8](journal-8-salvage-discards-intact-segments.md).

## Test

`system-tests/cases/objects/bucket_8_corrupt_chunk_discards_whole_commit.py`
