# The exceptions that the manual stated

At 034bf420 the manual stated 28 exceptions to its promises, and contradicted itself or the product's goals in 11 places. A model listed them, and
another went through the list against the manual and the code. The numbers are those of that list. The linked files have the evidence.

## Exceptions

| No. | Exception | Outcome |
|---|---|---|
| X1 | Writes that had not left a dark region are missing until it returns | Stays: [asynchronous following](#asynchronous-following) |
| X2, X24 | After a crash of two nodes of three, shards and controllers wait for both | A wait, not a loss: [journal-21](bugs/journal-21-two-three-controllers-that-crashed-together.md) |
| X3 | An election can lose writes unnoticed after a disk snapshot is restored | Fixed in [journal-3](bugs/journal-3-snapshot-and-lost-disk-lose-writes.md), [repair-2](bugs/repair-2-old-disk-of-only-voter.md) and [stale-1](bugs/stale-1-missed-boot-is-not-reported.md). The rest is [repair-1](bugs/repair-1-majority-of-snapshots.md) |
| X4 | Two clusters acknowledge after `force`, without a group, before a join, or if a clock stops | A stopped monotonic clock is fixed in [journal-15](bugs/journal-15-suspended-leader-keeps-lease.md); the rest of that is [residual-19](bugs/residual-19-stopped-clocks-keep-lease.md). The others stay: [two clusters](#two-clusters) |
| X5, X6 | `incomplete` can miss writes after restores, `force` or `accept_loss` | [journal-14](bugs/journal-14-reads-claim-to-be-complete-after-restores-force.md) |
| X7 | After restores, new writes can lose to old ones, and both copies of an event can be lost | Fixed in [journal-5](bugs/journal-5-restored-leader-with-slow-clock.md) and [journal-1](bugs/journal-1-two-restores-lose-retried-event.md). The rest is [restore-1](bugs/restore-1-restored-leader-without-evidence-loses-write.md) and [events-2](bugs/events-2-old-removal-is-not-undone.md) |
| X8 | A deleted source can stay in the conflict stream | Fixed in [merge-5](bugs/merge-5-conflict-entry-not-erased.md) |
| X9 | A deletion or revocation can be missing | Fixed in [journal-12](bugs/journal-12-restored-joiner-revives-deletions.md), [journal-13](bugs/journal-13-second-merge-voids-deletion.md) and [journal-25](bugs/journal-25-restore-revives-revoked-key.md). The rest is [restore-2](bugs/restore-2-cluster-out-of-reach-accepts-revoked-key.md) |
| X10 | Automatic failover needs three clusters | Stays: [two clusters](#two-clusters) |
| X11, X22, X25 | Waits after a promotion or a boot, late rollover after downtime, `incomplete` for a corrupt tail | Each is a delay or a reported state, and loses nothing |
| X12 | `incomplete` answers can miss writes, also under `default_max_staleness` | They are marked, and a read can refuse them: [manual-1](bugs/manual-1-default-staleness-ignores-allow-incomplete.md) |
| X13 | A token of a deleted or unfollowed index is ignored | A lost index is refused since [journal-28](bugs/journal-28-old-token-of-lost-index-accepted.md). A deletion follows the token's write, and a read of an index that is not followed gets 404 |
| X14 | `refresh` succeeds anyway after 30 s | Fixed in [journal-18](bugs/journal-18-refresh-without-visibility.md), [residual-24](bugs/residual-24-refresh-succeeds-without-visibility.md) and [plain-1](bugs/plain-1-returned-copy-serves-without-refreshed-writes.md) |
| X15 | A 503 is possibly stored, and a retry without an id can store twice | Stays: [unknown outcomes](#unknown-outcomes) |
| X16 | A replay revives a deleted event, duplicates an updated one, and is checked less at level 1 | Fixed in [journal-30](bugs/journal-30-updated-timestamp.md) and [journal-16](bugs/journal-16-replay-duplicated-during-upgrade.md). The rest is [residual-29](bugs/residual-29-replay-of-updated-timestamp.md) and an [unknown outcome](#unknown-outcomes) |
| X17 | A search can read a damaged page, and idle shards are not scanned | Fixed in [journal-10](bugs/journal-10-search-reads-damaged-page.md) and [journal-8](bugs/journal-8-salvage-discards-intact-segments.md) |
| X18, X19 | Erasure needs a store, waits for downtime, and keeps ids | `_erasure` reports what remains, since [operator-11](bugs/operator-11-cancelled-download-stays.md), [operator-12](bugs/operator-12-erasure-omits-drained-node.md) and [operator-13](bugs/operator-13-erasure-omits-objects-after-restore.md). For ids, see [journal-26](bugs/journal-26-certificates-reach-every-cluster-deleted-ids.md) |
| X20 | Creations, rollovers and mappings are acknowledged by the leader alone | Stays: [asynchronous following](#asynchronous-following) |
| X21 | A controller of the first release deletes targets in turn, and by its wall clock | That code is released. A partial deletion gets a 503 that says so. See [journal-7](bugs/journal-7-retention-delete-early-around.md) and [residual-7](bugs/residual-7-old-controller-applies-ambiguous-policy.md) |
| X23 | `accept_data_loss` gives up writes, and `_trust_local_log` drops indices | A repair keeps the most that any copy holds ([writes-8](bugs/writes-8-repair-prefers-empty-learner.md); see also [repair-3](bugs/repair-3-compacted-search-replica.md)), and unknown copies are set aside ([journal-9](bugs/journal-9-trust-local-log-deletes-indices.md)) |
| X26 | A point in time ends with its copies' nodes | The next page gets an error, never other hits |
| X27 | A node certificate reaches every cluster, and cannot be revoked singly | Stays: [journal-26](bugs/journal-26-certificates-reach-every-cluster-deleted-ids.md). Revocation would be a new feature, and was not attempted |
| X28 | The clients' bulk helpers drop some retryable items | Stays: [unknown outcomes](#unknown-outcomes). The rsyslog example is fixed in [clients-1](bugs/clients-1-rsyslog-discards-events.md) |

### Asynchronous following

A write that only a dark region holds cannot be read elsewhere. Avoiding that means a round trip to another region before each acknowledgement, and the
product is specified without one. The same holds for the index or field that such a write creates. Reads are `incomplete` until the merge, which adopts all of them.

### Two clusters

Neither of two clusters can tell a dark peer from a partition. A follower that may take over can therefore acknowledge beside a leader that may go on without it.
A third cluster's vote decides that, which is a group. `force` is the call to go on without that vote, and a cluster that has not joined is a leader of its own.
In the merge, the successor's puts and deletes prevail ([known-4](bugs/known-4-two-clusters-both-write.md)).

### Unknown outcomes

A response can be lost after the write has committed, so no server can promise that a failed request stored nothing. Without an id, the retry is the same bytes
as a second event. With an id, a replay after a deletion is the same bytes as a new create, which is promised to succeed. A helper that drops a 503 item drops one that was
never acknowledged. Answering 429 would make it retry, but would promise that the item is not stored.

## Contradictions

| No. | Contradiction | Outcome |
|---|---|---|
| G1 | Writes survive any failover, but X2 and X3 | The promise stays, and what breaks it is a known issue |
| G2 | Takeover within a minute needs three clusters, and no page said so | deployment.md says it |
| G3 | No silent gap, but X5, X6 and X12 | The promise stays, and what breaks it is a known issue |
| G4 | Equal answers on every copy, but X17 | X17 is gone |
| G5 | One history, but a follower can hold a forked log | That log is a prefix of the former leader's. Reads are `incomplete` until it is merged, and the copy claims no freshness until it is rebuilt. See [merge-4](bugs/merge-4-refresh-on-forked-copy.md) |
| G6 | "Stored once" and "24 hours", but X7, X8, X16, X18 and X19 | Outages alone no longer break erasure. The README links the causes of a later one |
| G7 | The simulator's page omitted three open faults | They are fixed: [journal-13](bugs/journal-13-second-merge-voids-deletion.md), [journal-2](bugs/journal-2-leader-policy-expires-local-stream.md) and [journal-28](bugs/journal-28-old-token-of-lost-index-accepted.md) |
| G8 | A 404 stores nothing, but takes effect in a merge; a 409 is to be corrected, or done | api.md says both |
| G9 | A lagging follower refuses fresh reads, but X12 | A lagging follower refuses under the default bound too. For a leader's missing tail, see [manual-1](bugs/manual-1-default-staleness-ignores-allow-incomplete.md) |
| G10 | A full heap or disk gets 429, or ends the node | It gets 429. operations.md names the exits that remain |
| G11 | The count cache has 6% of the heap, or 1% | 1% |
