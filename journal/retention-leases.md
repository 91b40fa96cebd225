# Retention leases when history is the source store

## Problem

The leader must keep history for a paused follower, for a bounded time. Elasticsearch renews each lease
every 30 s and replicates it. For 25,000 shards and two followers that is 1,700 metadata writes per
second for shards that nobody writes to.

## The design

An open subscription is the renewal. The replicated lease changes only when a follower arrives, leaves
or expires, or when the stored commit changes. A lease that lost its subscription first recorded the primary's
wall time, and a clock jump of 13 h then ended a 12 h lease and cost a bootstrap. The controller now
dates and expires idle leases in [running time](running-time.md).

## What changed from the plan

The plan uploaded history blocks, so that a paused follower would read old history from the object
store. But `_source` is served from history, so every copy keeps all of it anyway, at about 40 B per
event. A lease therefore retains no extra byte, and serving it is a sequential read with no decoding.
There are no separate history objects and no byte limit on leases.

Replay moves fewer bytes than a bootstrap at any distance, since a commit contains the history as well
as the index. Expiry is kept for the leader's sake: a new or long-absent follower loads the store, not a
serving node. Catching up may use half of a session's 16 MB window, so live shards always have credit.

The cost: the source of a deleted or replaced document stays in history until its index is deleted.

## Leases on new generations

A follower takes a lease by subscribing, so one that was paused across a rollover had none on the new index, and
bootstrapped it although its other leases held. A new generation now starts with its predecessor's leases, from
position 0 and with the same expiry (9134a5c). With 40 streams paused across two rollovers, 80 bootstraps became none and
83 MB across regions became 31 MB. The cost is indexing: replay runs it on every copy, where a bootstrap copies files.
An index that has no predecessor still has no lease until the follower first subscribes.
