# bucket-2: a few seconds of `AccessDenied` make a repair discard an intact stored commit

Status: open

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

## Proposed fix, untested

Treat `AccessDenied` from the cluster's own store as an outage. For a remote store, report it only if a listing is denied too or lacks the
key. Discard a commit only if the download that has just failed found an object missing or corrupt, because a report outlives its cause.

## Same mistake

- With tail sources, any failed download discards the commit: [bucket-7](bucket-7-store-outage-discards-stored-commit.md).
- `Rebuild.salvageCopy` and `Primary.isBlockedByStoredCommit` also take a report for proof.
- [bucket-4](bucket-4-denied-manifest-unpins-commit.md) has the same cause.

## Test

`system-tests/cases/objects/bucket_2_denied_read_discards_stored_commit.py`
