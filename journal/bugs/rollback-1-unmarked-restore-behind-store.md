# rollback-1: a restore passes for a restart although the object store holds later writes

Status: fixed

Found by a model reviewer of [repair-1](repair-1-majority-of-snapshots.md) and [journal-14](journal-14-reads-claim-to-be-complete-after-restores-force.md),
of which it is the fixable part. Kind: lost data and a wrong answer. Trigger: the restore of a cluster, or of a majority of its controllers, without `mark_restored`.

## Promise

While the leader may lack acknowledged writes, every read reports `incomplete`, and `max_staleness` gets 503.

## How it shows

A cluster is backed up while it runs, acknowledges and flushes more writes, and is restored. It answers `max_staleness` reads without those writes, and health is green.

## Cause

The store recorded only the cluster's boots, so it revealed only a backup from before the latest one. Health ignored even a restore that the cluster knew of.

## Fix

Before a node uploads new operations, it commits a state version and stores it with the boot's id (`PositionMarker`). One node also stores the current version each minute.
A boot records the last version of its predecessor, and `BootPositions` compares that with the stored ones. A higher stored version has the effect of `mark_restored`.
Health reports `restore` until the epoch of the lost disks is proven or `accept_loss` is called.

| Event | Why it is no evidence |
|---|---|
| Crash, power loss, lagging controller | Only committed versions are stored, and the Raft leader compares them |
| Store outage, delayed or lost request | The stored version is then lower. The comparison stays pending, over up to 32 boots |
| Corrupt object | It has a checksum |
| Restore drill | It stores only positions of its own boots, which the original never reads. The drill itself counts as restored |
| Rolling upgrade | Nothing is stored or compared below feature level 3 |
| `_trust_local_log` | It accepts the lost metadata, and cancels the comparison |

Comparing each shard's log with the newer manifests was rejected: it needs a listing per shard, and elections would depend on the store.

## What remains

A cluster without followers does not wait for the comparison ([known-23](known-23-restored-leader-complete-while-store-is-down.md)), so its reads can be complete until it ends, a few seconds after the boot or after the store's return. A backup from below feature level 3, or of
a cluster that has not booted since the first release, is noticed only by a later boot. repair-1 and journal-14 have the restores that leave no evidence.

## Cost

One Raft commit and one small `PUT` per upload, and one `PUT` per minute and cluster. One object of 20 bytes per node and boot stays in the store, because the same backup
can be restored again. An unmarked restore of a leader now needs `accept_loss` even if a follower returns every write, as a marked one does.

## Test

`PositionMarkerTest`, `StoreMaintenanceTest.restoreOfAnOldBackupIsDetectedWithoutAnUpload`, and in `system-tests/cases/journal`
`rollback_1_majority_of_snapshots_behind_store.py` and `rollback_1_restored_leader_behind_store.py`.

`CatalogFollowingTest`, `LostIndexTest` and the script of bucket-3 test a restore that passes for a restart. They now delete the stored positions, which a slow run could have advanced.
