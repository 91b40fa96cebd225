# horizon-1: a user's deletion of a backing index on an isolated leader destroys its tail, although the successor keeps the index

Status: fixed

- **Found by** a model developer, as the remainder of tails-1. Kind: lost data.
- **Promise.** An index that one leader deleted and a later one wrote in "stays, with all its documents" (catalog.md).
- **How it showed.** An isolated leader without a group acknowledges an event, rolls the stream over, and deletes the generation by request. Its successor deletes
  another event of that generation. After the merge the generation exists without the first event, and reads are complete.
- **Other triggers.** A user's deletion of a stream, or of a plain index that was local or unfollowed or has a merged index. An expiry in the first 10 s of a partition, before the
  retention lease is idle, if the successor has mirrored the rollover but lacks a write.
- **Cause.** `RetainedDeletions` kept only the copies of plain indices that were always in the catalog.
- **Fix.** From feature level 4 it keeps every kind. A retained index stands alone: its `stream` and its merge are cleared, so no code for retry windows, duplicates or joins sees it.
  An expired generation is retained only while a follower that still fetches lacks some of it; the delay of tails-1 covers the disconnected ones.
  The deletion of a formerly local index spares the successor's earlier copy of that UUID. Both sides detect that from the origins (`isOtherCopy`): the successor takes no tail, and the former leader replaces its copy.
  The same holds for an unfollowed copy that is promoted after the deletion. At first only formerly local indices were compared, and in seed 95002778 of `--local` a revived copy stayed stale for good.
- **Cost.** One more metadata entry per deletion, and the disk of a deleted generation until the followers have mirrored the deletion.
- **Rejected.** A 503 for the deletion while a successor lacks writes. Leases and samples are seconds old, so the last writes would still be lost, and a leader without a group could not delete while a follower is down.
  Retaining every expired generation: a dark follower would add 12 hours of history to every disk.
- **Limit.** The copies are not kept for ever; see [the limits of retained deletions](../limits-of-index-identity.md).
- **Test.** `RetainedDeletionsTest`, and `system-tests/cases/merge/horizon_1_deleted_generation_loses_tail.py`
