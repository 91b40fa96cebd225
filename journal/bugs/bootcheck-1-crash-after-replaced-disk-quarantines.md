# bootcheck-1: a crash just after a replaced disk has become green quarantines its shards

Status: fixed

Found by a model tester of the fix of [journal-3](journal-3-snapshot-and-lost-disk-lose-writes.md). It is a regression: 034bf420 recovers unaided.

- Kind: an outage that needs an operator. Nothing is lost. Trigger: a disk replacement, and a crash of all nodes within seconds after green health.
- Promise: `green` means that every copy has started and no node reports a problem (operations.md). A loss is unknown only until a primary
  accepts the node again (damage.md).
- Shows: one node of three returns with an empty disk and catches up on 900 shards. Health becomes green, and all nodes are killed. After the restart
  883 shards are quarantined until `_repair?accept_data_loss=true`, although all three voters hold every write. The interval at risk was 2 s for 900 shards.
- Cause: `DamagedShards.deleteDamage` drops its entry at once, so health is green. `SetAsideQueue.deleteSetAside` only queues the deletion of
  `damaged/SHARD`, and the next boot reads each remaining directory as an unknown loss. Since journal-3, that quarantines the shard beside a crashed voter.
  Each `DamageDirectory.deleteShard` lists all of `damaged/` in `deleteUnneededLogs`, so the queue takes quadratic time. The rename is not
  fsynced either, so a power loss can undo it later.

## Fix

A copy is reported under `replaceable_copies` from the end of the boot until its deletion is durable. `SetAsideQueue` deletes in batches, each with one
fsync of `damaged/` and one call of `deleteUnneededLogs`. Health becomes green that much later. A deletion that fails is still only logged.

## Cost

After a disk replacement, health stays yellow until the deletions are durable.

## Test

`system-tests/cases/operator/bootcheck_1_crash_after_replaced_disk_quarantines.py`
