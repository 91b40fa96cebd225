# identity-11: a former leader keeps an index that its successor has merged and expired

Status: suspected

- **Found by** the simulator, with seed 96000488 of `--local`. It was not run on real processes. Kind: stall, and a follower that lists an expired index.
- **Trigger.** A leader with a partial catalog merges a former leader's tail of a plain index. The index expires before that cluster has mirrored the new catalog.
- **How it shows.** The former leader keeps the index without an upstream, and its copies never become idle.
- **Cause.** `CatalogMirror.wasKnownToLeader` finds no evidence: an expiry has no tombstone, the index was not listed in this epoch, and the marks of a partial catalog prove nothing. It keeps the index, which may hold the only copy of a write.
- **Not tried.** Counting the leader's completed adoption of this cluster's catalog as that evidence. It must not apply to a restricted follower or an excluded member, whose tails were never merged.
