# journal-6: after a power loss, damage to the log's last group drops acknowledged writes silently
Status: fixed

The journal of the write-ahead log admitted it, and a model tester reproduced it. One node acknowledged 300 documents. Its unsynced writes
were undone, and one bit of the last group was flipped. The node came back green with 200 documents.

## Cause

A bad group without a later tag counts as an interrupted write, unless the sync marker or `wal/synced` covers it. Neither was ever fsynced.

## Fix

A frame with records of a shard's only copy is acknowledged only after `wal/synced` has been fsynced too. The boot then finds the damage,
and quarantines the shard. The format is unchanged.

Other shards need no second sync. A second voter holds each acknowledged write, and a copy that crashed abstains, so an election waits
for that voter. A write is still lost unnoticed if that voter's disk fails as well, and the third voter lacks the write.

## Rejected

- *Treating a valid tag with a bad checksum as an unknown loss.* An ordinary power loss would then need an operator.
- *Syncing when the log goes idle.* That only narrows the window.
- *A second sync for every frame.* Every write would wait for two fsyncs, to cover two simultaneous disk faults. [residual-15](residual-15-two-disk-faults-lose-last-group.md) later adopted it.

## Cost

A write to a shard without replicas waits for two fsyncs, as do the other frames of its group.

## Test

`DataNodeTest.voterSyncsTheLogPositionBeforeItAcknowledges`.
