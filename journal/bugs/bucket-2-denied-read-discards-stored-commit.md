# bucket-2: a few seconds of `AccessDenied` make a repair discard an intact stored commit

Status: fixed

Found by a model tester of the object store. Kind: lost data. Trigger: operator action while the store denies reads.

## Promises

- `accept_data_loss` starts a shard with the operations before the first lost one. If no voter is left, it restarts from the stored commit.

## How it shows

The node of a shard's only copy is lost, and the store holds all 500 events. The operator sends `_remove` and
`_repair?accept_data_loss=true`, while the store answers reads with 403 `AccessDenied` for 8 s. The shard starts empty after about 4 s, and its
next upload deletes the intact objects. With 503 instead of 403 it waits, and starts with 500 events.

## Cause

`CommitRepository.readObject` turns `AccessDenied` into a `DamagedObjectException`, so the reader reports the object as damaged. After one
failed download, `Candidate.restoreOrDiscardCommit` discards a commit that has such a report. A bucket policy that does not admit the
replacement machine yet is enough.

## Fix

A candidate discards a stored commit only if its own download has just found an object missing or corrupt. A denied read is still reported, so that a
primary uploads the object again, but it proves nothing, and neither does the placement's report.

## Same mistake

- [bucket-7](bucket-7-store-outage-discards-stored-commit.md) and [bucket-4](bucket-4-denied-manifest-unpins-commit.md).
- `Rebuild.salvageCopy` fell back to the local files on a report. It now needs the same proof.
- `Primary.isBlockedByStoredCommit` also acts on a report. That is safe, because an elected primary's log reaches the commit's end, and it uploads again.

## Cost

A cluster without `ListBucket` on its own bucket cannot prove that an object is missing, so its repair waits until it has that permission.

## Test

`CandidateTest.repairDiscardsTheStoredCommitOnlyOnceTheStoreHasShownItsDamage`, and `system-tests/cases/objects/bucket_2_denied_read_discards_stored_commit.py`.
