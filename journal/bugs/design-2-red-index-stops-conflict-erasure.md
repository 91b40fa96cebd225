# design-2: one unavailable shard stops the erasure of every conflict entry

Status: fixed

- **Found by** a model's design review, and reproduced by a model tester. Kind: broken promise, wrong answer.
- **Promise.** A delete also erases the document's conflict entries, and `_erasure` lists what may still hold it (compaction.md).
- **How it shows.** Two indices have a conflict entry each, and one loses its only copy. A document of the other is deleted. Its entry stays searchable, and `_erasure` is not pending.
- **Cause.** One lookup covered all entries of a conflict shard, and one `try` all shards and the hidden indices. The failure was only logged. An `InternalError` ended the loop for good.
- **Fix.** `ErasureSweeps` runs each shard by itself, and `ConflictSweeper` looks the entries up by their documents' shards. A failure keeps the shard in `_erasure`, with `blocked_by`.
  The set of hidden indices no longer grows with every deleted index.
- **Cost.** A generation that several groups of entries depend on is asked once for each.
- **Script.** `system-tests/cases/objects/design_2_red_index_stops_conflict_erasure.py`
