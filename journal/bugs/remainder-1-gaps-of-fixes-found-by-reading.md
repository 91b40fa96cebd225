# remainder-1: narrow gaps that fixes leave, found by reading

Status: suspected

The models that wrote or tested these fixes read each gap from the code. None was reproduced. The gaps of [record-2](record-2-repeated-deletion-needs-no-majority.md)
on a leader and of [ratis-7](ratis-7-close-hangs-on-full-disk.md) are fixed. The others lose no data, and stay as limits.

| Fix | Gap | Kind |
|---|---|---|
| [shipper-3](shipper-3-replay-of-generated-id.md) | A replay under a generated id stays duplicated after `accept_loss`, or if the new leader knows neither its generation nor its incarnation | Wrong answer |
| [record-2](record-2-repeated-deletion-needs-no-majority.md) | A repeated deletion gets 404 without a majority on a follower outside the group | Wrong answer |
| [garbage-2](garbage-2-deleted-index-taken-for-forgotten.md) | After `_trust_local_log`, a deleted index can be taken for a forgotten one, so that its objects stay | Erasure |
| [retained-1](retained-1-deleted-red-index-blocks-merge.md) | A successor awaits the tail of an expired index with an unavailable shard until it deletes that index itself | Outage |
