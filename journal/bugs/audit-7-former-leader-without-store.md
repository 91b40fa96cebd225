# audit-7: without an object store, a former leader with a tail stays stale

Status: open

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

## Proposed fix, untested

Without a stored commit, compare the copy's marks with those of the upstream's log, and replay that log into an empty replacement.
Otherwise refuse an auto-follow pattern on a cluster without a store.

## Test

`system-tests/cases/merge/audit_7_former_leader_without_store.py`
