# journal-26: certificates reach every cluster, deleted ids stay, and a bucket can be listed

Status: dismissed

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

## Why it breaks no promise

All three are true, by reading, and each is a stated limit.

- (a) The first promise concerns the identity that a certificate proves, not what that identity may do. The limits in security.md state that
  it has full access and cannot be revoked singly. A revocation list would be a feature.
- (b) compaction.md exempts ids and their `@timestamp` from erasure. A merge needs the tombstone to keep a deleted document from returning.
- (c) Convoy does not control the bucket's policy. The fault was in object-store.md, which now names the exception. An import sends only
  `GetObject` to a remote store, so a `--follow` cluster needs no more.
