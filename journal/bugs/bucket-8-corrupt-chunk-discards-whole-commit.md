# bucket-8: one corrupt chunk makes a repair discard the whole stored commit

Status: fixed

Found by a model tester of the object store. Kind: lost data. Trigger: a lost node and a corrupt object.

## Promises

- `accept_data_loss` starts a shard with the operations before the first lost one. If no voter is left, it restarts from the stored commit.

## How it shows

A stored commit has one file with 500 events and a later one with a single document. The later file's chunk is corrupt, and the node of the
only copy is lost. After `_remove` and `_repair?accept_data_loss=true`, the shard starts empty.

## Cause

A download yields the whole commit or nothing, and `Candidate.restoreOrDiscardCommit` then discards it. Only local files are salvaged up to
the first damaged one.

## Fix

A download continues past a missing or corrupt chunk, and fails at its end. Before a candidate discards the commit, it installs the longest intact run of
the downloaded files, if that is longer than its log and covers its marks.

Nothing is left of a commit whose manifest is lost, since only the manifest orders the chunks.

## Same mistake

A salvage fell back from a damaged stored commit to the local files alone. It now takes the longer of the two intact runs.

## Cost

A bootstrap reports a damaged chunk only after it has fetched the others. A repair downloads the intact run twice.

## Test

`DamageRepairTest.shardWithoutACopyKeepsTheStoredFilesBeforeACorruptOne`, and `system-tests/cases/objects/bucket_8_corrupt_chunk_discards_whole_commit.py`.
