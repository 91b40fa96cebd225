# events-2: a retried event stays lost if no member can undo the removal of its earlier copy

Status: suspected

- **Kind.** Lost data. Found by the model that fixed [events-1](events-1-compacted-removal-is-not-undone.md), by reading, and not reproduced.
- **Conditions.** Every region that holds the later copy is lost or restored. The removal was logged below feature level 3, or it is compacted and every member has applied it.
- **Cause.** An old removal does not name the remaining copy. After a compaction in every member, no disk holds the source.
