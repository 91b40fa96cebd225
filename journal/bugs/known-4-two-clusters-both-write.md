# known-4: without a group, two clusters both acknowledge writes

Status: open

**This is a limit of the design.**

- **Found by** a model's review of the admitted limits, and shown on real processes. Kind: two leaders.
- **Trigger.** An operator promotes a follower while its leader runs and is cut off: without a group, or with `force`. Clients still reach both.
- **How it shows.** Both acknowledge. In the merge the successor's operations count as later, whatever the clocks say. Its version of an id replaces the old leader's, and its deletion of a document or an index covers what the old leader wrote there.
- **Why every fix stops service after one fault.** The old leader receives the same messages, none, whether its follower was promoted or has gone dark. If it stops writing when its read lease ends, the outage of the follower alone stops all writes.
  If instead the follower waits for the leader's consent, the outage of the leader does. Each object store belongs to one of the two regions, so it cannot break the tie ([more](../limits-of-index-identity.md#two-clusters-both-acknowledge-after-a-promotion)).
- **Rejected.** A third member that only votes is a new feature, and does nothing for a deployment that has two sites. Ordering the merge by wall clocks would let a slow clock discard the writes of the only leader.
- **What is reported.** The old leader's reads are `incomplete` before the successor's first write, `max_staleness` gets 503, its log names the follower, and `ConvoyIncomplete` fires. After the merge, replaced versions are in
  [`convoy-conflicts`](../../docs/tail-recovery.md#conflicts), and `ConvoyMergeConflicts` fires. Each node logs the deletion of an index with the cluster that decided it.
- **How to avoid it.** Form a group of three, or stop the old leader's clients before the promotion.
- **Script.** `system-tests/cases/journal/known_4_two_clusters_both_write.py`, which also requires the reports.

## Review

A model that had not written the argument tried to refute it. The argument stands: tried by reading were a tie-break through either store, and a wait for a lease in either direction, each of which stops writes after one outage. The report omitted a put that loses to a delete which never saw it, until [silence-2](silence-2-unseen-put-is-deleted-silently.md).
