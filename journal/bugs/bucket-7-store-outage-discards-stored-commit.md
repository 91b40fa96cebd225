# bucket-7: after a region was lost, a repair during a store outage discards an intact stored commit

Status: fixed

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

## Fix

Only a follower with an upstream still discards a commit after any failed download. Every other candidate needs the
[proof of damage](bucket-2-denied-read-discards-stored-commit.md). Without `accept_data_loss`, a leader also keeps a damaged commit that has writes of its
current epoch.

## Same mistake

A follower without an upstream, whose commit may hold a tail, discarded it in the same way.

## Cost

If a cluster is promoted after it has imported a commit and before any copy has installed it, that shard waits for the store.

## Test

`CandidateTest.repairDiscardsTheStoredCommitOnlyOnceTheStoreHasShownItsDamage`, and `system-tests/cases/objects/bucket_7_store_outage_discards_stored_commit.py`.
