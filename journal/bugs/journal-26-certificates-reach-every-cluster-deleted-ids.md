# journal-26: certificates reach every cluster, deleted ids stay, and a bucket can be listed

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: security. Trigger: plain use.

## Promises

- A certificate is valid only for its cluster and node; an own authority's only from listed or limited clusters.
- A `--follow` cluster gets only matching indices, no templates, aliases, policies or keys, and cannot vote or write.
- A deleted or replaced document leaves every region's segments, term directories, logs and store within twice the erasure delay plus compaction time.

## How it shows

By reading. (a) One node certificate reads and writes every cluster of its authority and cannot be revoked. (b) Ids and timestamps of
deleted documents are never erased. (c) object-store.md tells operators to grant `ListBucket` on remote buckets, with which a `--follow`
cluster can download every index; only security.md warns of it.

## Cause

(a) there is no revocation list; (b) `Purges.IS_ENABLED` is false (journal-29); (c) Convoy does not control the bucket.

## Proposed fix, untested

(a) would be a feature. (b) needs purges or hashed ids. (c) state the exception in object-store.md.

## Same mistake

None found.
