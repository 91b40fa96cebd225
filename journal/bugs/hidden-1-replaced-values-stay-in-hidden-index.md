# hidden-1: a hidden index keeps the values that a put or an update has replaced

Status: fixed

- **Found by** a model while it fixed [promise-9](promise-9-hidden-index-erasure-voids-put.md), and shown on real processes. Kind: broken promise and wrong answer.
- **Promise.** A deleted or replaced document leaves the files of every region, and `_erasure` lists the shards that may still hold one (compaction.md).
- **How it showed.** Two indices of one name were merged, and a user then overwrote a value of the former leader. It stayed in the hidden index's segments and objects for good, and `_erasure` was not pending.
- **Cause.** `HiddenIndexErasure` repeated only deletes.
- **Fix.** It also reads the target's origins. A later put turns the hidden document into a tombstone, and a later update sets the values that it replaced to null, which no join can show.
  Both wait until the target is complete, and until a second region holds the replacing write or it is compacted, so that one region's loss cannot take both values.
- **Rejected.** A tombstone after an update: a successor that lacks the join would lose the other fields. Removing the members: the record's origins can name a path below them.
- **Cost.** A scan looks each id up twice. If the two indices were ever unfollowed copies of each other, origins do not order their writes, and only a delete erases, as before.
- **Tests.** `ReplacedValuesTest`, the simulator, and `system-tests/cases/objects/hidden_1_replaced_values_stay_in_hidden_index.py`
