# probe-2: a planned switchover removes the copies of a deleted index whose tail another follower needs

Status: fixed

- **Found by** a model tester of the fix of [identity-5](identity-5-report-releases-retained-copies.md). Kind: lost data.
- **Trigger.** Without a group, a leader writes in an index and deletes it while one follower is cut off. It then switches over to its other follower. The first follower is promoted and writes in the index.
  Unlike [identity-6](identity-6-promotion-releases-retained-copies.md), the holder of the copies is neither restored nor promoted.
- **Promise.** An index that one leader deleted and a later one wrote in "stays, with all its documents", and the copies are kept until every possible successor has mirrored the deletion (catalog.md).
  The exception for a leader that begins an epoch can be read to cover this, but [the limits](../limits-of-index-identity.md) apply it only to the holder.
- **How it shows.** In all three regions the index stays without the former leader's last write, which is in no conflict entry, and reads are complete. Without the switchover it has every write.
- **Cause.** At the new leader's first snapshot, `CatalogMirror.resolveRetainedDeletions` releases each retained index that this leader does not list. The new leader has only mirrored the deletion, so it retains nothing.
- **Fix.** Without a group, a follower keeps such copies while its leader awaits the catalog of a third cluster whose loss it has not accepted. It checks that at every catalog update.
- **Cost.** The disk of those copies, within the same limits as on a leader, and one scan of the indices per update.
- **Limit.** They are released once the leader has merged that catalog. If the third cluster is cut off again before it mirrors the deletion, and is promoted, it still gets no tail. [undelete-10](undelete-10-mirrored-deletion-drops-tail.md) has removed this limit.
- **Rejected.** A 503 for the switchover: one unreachable follower would block maintenance for 12 hours after each deletion.
- **Seen in the sweep.** Seed 97001285 of `--local` stalled with the fix and passed without it. The leader had voted for a switchover 75 ms after the controller of its target failed over, and nobody repeated the promotion. Seed 97002918 stalls in the same way with and without the fix.
- **Test.** `RetainedDeletionsOnFollowerTest`
- **Script.** `system-tests/cases/catalog/probe_2_switchover_releases_retained_copies.py`
