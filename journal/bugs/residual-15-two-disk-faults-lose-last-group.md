# residual-15: a power loss and faults of two disks can drop the last acknowledged writes while health is green

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. The two tests below show its two steps; it was not reproduced on real processes.
- **Conditions.** After a power loss, one voter's last log group is damaged. The second voter that acknowledged it loses its disk too, and
  the third voter lacks the writes.
- **Cause.** `wal/synced` is fsynced before an acknowledgement only for a shard's only copy. Elsewhere the damaged group counts as an
  interrupted write.
- **Remains from** [journal-6](journal-6-last-log-group-lost-silently.md).

## Fix

The fix of [journal-3](journal-3-snapshot-and-lost-disk-lose-writes.md) quarantines these conditions, because one voter has crashed and another has an
unknown loss.

## Same mistake

If the last group is damaged on both voters, or on one while the other returns from a snapshot, no voter reported a loss. Every voter and learner of a
shard without an upstream now fsyncs `wal/synced` before it acknowledges, so the damage is found and the shard is quarantined.

Syncing on only one member of each majority would suffice, but two of three voters would then have to, and every commit would still wait for one.

## Cost

Every write in the leader cluster waits for two consecutive fsyncs on each voter, in place of one. The second overwrites 24 bytes, and the frames of a
group share it. Followers are unchanged. The effect on latency and throughput has not been measured, and the published figures predate it.

## Test

`ElectionTest.unknownLossBlocksBesideACrashedVoter` and `DataNodeTest.voterSyncsTheLogPositionBeforeItAcknowledges`. The latter used to require that a
replicated shard does without the second fsync.
