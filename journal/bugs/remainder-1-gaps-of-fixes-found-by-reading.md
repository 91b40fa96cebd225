# remainder-1: narrow gaps that fixes leave, found by reading

Status: dismissed

The models that wrote or tested these fixes read each gap from the code. Each is now fixed, or has a file of its own.

| Fix | Gap | Outcome |
|---|---|---|
| [shipper-3](shipper-3-replay-of-generated-id.md) | A replay under a generated id stays duplicated after `accept_loss` | Shown: [shipper-4](shipper-4-replay-of-generated-id-after-accepted-loss.md) |
| [record-2](record-2-repeated-deletion-needs-no-majority.md) | A repeated deletion gets 404 without a majority on a follower outside the group | Shown: [record-6](record-6-outside-follower-reports-unconfirmed-deletion.md) |
| [garbage-2](garbage-2-deleted-index-taken-for-forgotten.md) | After `_trust_local_log`, a deleted index can be taken for a forgotten one | Shown in a unit test, and fixed |
| [retained-1](retained-1-deleted-red-index-blocks-merge.md) | A successor awaits the tail of an expired index with an unavailable shard | No fault. The successor still serves that index, so it must report the missing tail, as for any shard without a primary (failover.md). Deleting the index ends the wait |
