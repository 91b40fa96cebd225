# bucket-7: after a region was lost, a repair during a store outage discards an intact stored commit

Status: open

Found by a model tester of the object store. Kind: lost data. Trigger: operator action while the store is down.

## Promises

- `accept_data_loss` starts a shard with the operations before the first lost one. If no voter is left, it restarts from the stored commit.
- While the store is down, bootstraps wait.

## How it shows

A follower is promoted, and the loss of the former leader is accepted. It writes 500 events to an index of that time and stores them. The node
of the only copy is lost, and the operator sends `_remove` and `_repair?accept_data_loss=true` while the store refuses connections. The shard
starts empty within seconds. With the store running, or without a promotion, it starts with 500 events.

## Cause

`Candidate.restoreOrDiscardCommit` discards the commit after one failed download if the shard has a tail source, because that cluster is
assumed to hold its operations. A former leader stays a tail source after `accept_loss`, and never had the later writes.

## Proposed fix, untested

Discard such a commit only if it was imported and its source can still report. Never discard one that ends in an epoch which this cluster has
led, unless the store has answered that an object is missing or corrupt.

## Same mistake

[bucket-2](bucket-2-denied-read-discards-stored-commit.md) and [bucket-8](bucket-8-corrupt-chunk-discards-whole-commit.md) concern the same method.

## Test

`system-tests/cases/objects/bucket_7_store_outage_discards_stored_commit.py`
