# audit-7: without an object store, a former leader with a tail stays stale

Status: fixed

Found by a model tester of recorded histories. Kind: outage without an end. Trigger: one region failover between clusters without `object_store`.
That is the default, and the manual does not say that a failover needs a store. Nothing is lost, and reads report `stale`.

## Promise

A returning leader hands over its tail and follows, and needs no configuration.

## How it shows

The new leader merges the tail. The former leader's diverged copy of a plain index takes no further write or deletion, and stays `stale` and `incomplete`.
Its log repeats "the copy holds a tail: its marks ... exceed the replacement's {}". A follower without a store that holds a part of that tail stays stale too.

## Cause

`Rebuild.adoptUpstreamHistory` builds the replacement only from a stored commit. Without a store that replacement is empty, so `installUnlessTailIsLost`
refuses it, also after the leader has merged the tail.

## Fix

Without a store, the follower's primary runs the same `Rollback` as with one, and installs the result instead of uploading it. The rollback fails until the
leader has merged the tail, and `Rebuild` still compares the marks. The other copies then find their logs diverged, and replay the primary's.

## Cost

Without a store each of those copies replays the whole history of the shard. A fork in history that the leader has compacted still needs a store in both clusters.

## Test

`RollbackWithoutStoreTest`, and `system-tests/cases/merge/audit_7_former_leader_without_store.py`.
