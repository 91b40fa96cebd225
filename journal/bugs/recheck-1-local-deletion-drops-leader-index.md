# recheck-1: the deletion of a formerly local index also deletes the former leader's index of that name

Status: fixed

- **Found by** a model tester of the fixes for local indices.
- **Kind.** Lost data. Trigger: a local stream or index with a name that the leader also uses, and a failover, without a group.
- **Promise.** An acknowledged write that no user deleted survives a failover. The indices that a promoted follower had skipped are adopted.
- **How it shows.** East has a local `audit`, and so never followed home's. East is promoted, and a user deletes east's `audit`. When home
  returns, its own `audit` is deleted in both regions, also with the writes that it acknowledged after that deletion. The same deletion
  before the promotion loses nothing. A stream is lost in the same way. So is home's write index `.ds-ev-a-000001` if the user deletes only
  the first generation of east's local stream, because a follower's local generations have the same names as its leader's.
- **Cause.** `CatalogChanges.collectKeys` leaves a tombstone for the name, which covers every earlier index of that name. That assumes that
  the deleting leader had followed the name. `IndexAdoption.selectForAdoption` then declines home's index, and `CatalogMirror` removes it there.
- **Same mistake.** Seen: a promoted follower creates and deletes a name that its patterns had skipped, and a user deletes an unfollowed copy
  after the promotion. Both drop the former leader's index.
- **Script.** `system-tests/cases/catalog/recheck_1_local_deletion_drops_leader_index.py`
- **Fix.** A tombstone has a `min_epoch`. If the catalog is partial, or the index had been local or unfollowed, that is the epoch in which
  the deleted index entered the catalog, and the tombstone spares earlier indices of that name or UUID. This also fixes the cases under
  "Same mistake". The former leader's own, earlier tombstone of that name still takes effect at the merge.
- **Rejected.** Tombstones by UUID alone would miss generations that another leader adds, and an unfollowed copy shares its UUID.
- **Cost.** After such a deletion the former leader's index of that name returns, and needs a deletion of its own.
- **Test.** `LocalIndexTest.deletionAfterAPromotionSparesTheFormerLeadersIndexOfThatName` and the test after it.
