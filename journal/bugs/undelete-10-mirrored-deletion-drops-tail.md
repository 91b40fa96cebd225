# undelete-10: a former leader drops its tail for a deletion that a third cluster then voids

Status: fixed

- **Found by** the simulator: seed 146001386 of `--undelete` at 87341596 fails `RESTORES_ARE_COMPLETE`. Kind: lost data.
- **Trigger.** Without a group, east succeeds home and deletes an index before it has merged home's tail. Home mirrors the deletion. West, which has not, is promoted and writes in the index.
- **Promise.** An index that one leader deleted and a later one wrote in "stays, with all its documents" (catalog.md).
- **How it shows.** The index stays in all three regions without home's last writes, and reads are complete.
- **Cause.** Only the cluster that decided a deletion retained its copies. A follower that mirrored it, and a leader that merged it, removed theirs at once, although either can hold operations that the author lacks.
- **Fix.** One rule for all three roles, in `RetainedDeletions`: a cluster that may have a tail keeps its copies until the leader declares its deletions final. The leader does so once it has every member's catalog,
  and every possible successor knows its deletions and a change of its branch. This also fixes [checker-3](checker-3-released-copies-of-voided-deletion.md) and the limit of [probe-2](probe-2-switchover-releases-retained-copies.md).
- **Cost.** Up to two small Raft entries per deletion and epoch on a leader with followers. While a member is unreachable, the erasure of such copies waits as it does for the author's: for at most the lease period, or until `accept_loss`.
  A follower whose copy is a prefix of the leader's still removes it at once.
- **The first version** caused [liveness-3](liveness-3-retained-deletions-stay.md).
- **Rejected.** Merging the tails before a deletion: a dark region would block it. Keeping every copy for the lease period: each purge would take 12 hours.
- **Test.** `RetainedTailsOfThirdClustersTest`
- **Script.** `system-tests/cases/catalog/undelete_10_mirrored_deletion_drops_tail.py`
