# garbage-4: a promotion and a restart leave the objects of a rolled-back tail, and `_erasure` omits them

Status: fixed

- **Found by** a model tester of the object store. It was not run on 034bf420.
- **Kind.** Erasure and a wrong answer. Trigger: a failover, a switchover back and a restart, all while the former leader's store refuses deletions.
- **Promises.** A deleted document leaves every region's store. `_erasure` lists each shard that may still hold one.
- **How it shows.** As in [bucket-6](bucket-6-rolled-back-tail-escapes-erasure.md): an object holds the deleted document, and `_erasure` answers `"pending": false`.
- **Cause.** Only the primary's memory records the failed deletion. `MaintenancePlanner.takeInheritedShards` covers following shards, and this one leads again.
- **Fix.** Every new primary collects its shard's garbage once, and `_erasure` is pending until then. Below feature level 3 only a following shard does so, because a retention is not recorded there.
- **Cost.** One listing per shard and change of primary, at most 50 per second and node. The collection now lists first, and sends a read barrier to the controller only if an object is newer than the commit that it knows. A boot would otherwise have sent one command per shard.
- **Rejected.** Collecting from `CommitVerifier` would share its listing, but keep `_erasure` pending five times as long. Recording the failed deletion in the placement adds a state, and misses a primary that dies before it records it.
- **Later.** The two [share a listing](../idle-shards.md#why-the-promises-hold), and an erasure request starts the collection at once.
- **Test.** `StoreMaintenanceTest.newPrimaryReportsAndDeletesWhatItsPredecessorLeft`.
- **Script.** `system-tests/cases/objects/garbage_4_promotion_forgets_rolled_back_objects.py`
