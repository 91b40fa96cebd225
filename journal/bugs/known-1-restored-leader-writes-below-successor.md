# known-1: a restored leader's writes are ordered wrongly against history that it has not heard of

Status: open

**This is a limit of the design.**

- **Found by** a model's review of the admitted limits, and shown on real processes. Kind: lost data.
- **Trigger.** No group. A restored leader takes writes while its followers are out of reach: after `accept_loss`, or because its store is missing or was restored too.
- **How it shows.** East was promoted and deleted a document. The restored home then puts that id (200). After they meet, east leads, and the document is gone. With a slow clock the reverse can happen too. The [exact conditions](../forgetful-clusters.md#the-writes-of-a-restored-leader) are in the design entry.
- **Cause.** Branches are ordered by epoch and incarnation, and the leader chose its own without knowing the highest.
- **What is already excluded.** The leader waits for its store or for every follower after each boot. If it merges its own forgotten branches in the boot in which it wrote, its writes prevail.
- **Why no fix exists for the rest.**
  - *After `accept_loss`.* The call states that the others are gone for good. If the leader still refused writes, a deployment that has lost its follower could never write again.
  - *Without evidence in the store.* The disks and the store are those of a leader that has merely restarted. A rule that waits for the followers stops the writes of every leader that is restarted while a follower is dark, until that region returns.
    `mark_restored` cannot carry the rule either: it follows the start, and a wait after it ends in `accept_loss`, which is the first case.
  - *In the merge.* The restored leader's write and the successor's delete are concurrent: neither cluster knew the other's. The same two logs result if the write came first, and the delete must then remove it. Only wall clocks differ, and they may be wrong.
    This is [known-4](known-4-two-clusters-both-write.md), with a restore as the reason that the clusters did not meet.
- **What is reported.** Reads are `incomplete` until `accept_loss`, and then name the excluded members. Health reports `restore` from the moment that the cluster knows of it until that call. A version that loses to a put is in [`convoy-conflicts`](../../docs/tail-recovery.md#conflicts).
- **How to avoid it.** Let a restored region reach the others before it takes writes, or form a group.
- **Script.** `system-tests/cases/journal/known_1_restored_leader_writes_below_successor.py`.

## Review

A model that had not written the argument tried to refute it. The loss stands, but the report was incomplete. In a run of the script, the leader logged nothing about the removed put, and `RecordJoin.findConflict` writes no entry for a version that a delete follows. The join has both sides' marks, so it can tell that the delete never saw the put. It must not keep the source, but it can log the index and id, which the tombstone keeps anyway. [silence-2](silence-2-unseen-put-is-deleted-silently.md) does that.
