# identity-11: a former leader keeps an index that its successor has merged and removed

Status: fixed

- **Found by** the simulator, with seed 96000488 of `--local` on uncommitted code, and 111000772 of `--reunions` at 7c4828c5. It was not run on real processes. Kind: stall, and a follower that lists a deleted index.
- **Trigger.** A leader with a partial catalog merges a former leader's tail of an index. The index expires or is deleted before that cluster has mirrored the new catalog.
- **How it showed.** The former leader keeps the index without an upstream, and its copies never become idle.
- **Cause.** `CatalogMirror.wasKnownToLeader` found no evidence. The index was not listed in this epoch, the marks of a partial catalog prove nothing, and the tombstone of such a leader can spare earlier epochs.
- **Fix.** The leader's merge of this cluster's catalog is that evidence, for the indices that the merged marks cover. A restricted follower, and a member whose catalog is outstanding, have none. No cost.
- **Test.** `RetainedDeletionsTest.formerLeaderRemovesAnIndexThatAPartialLeaderHasMergedAndDeleted`. The first seed no longer reproduces on any commit that was tried.
