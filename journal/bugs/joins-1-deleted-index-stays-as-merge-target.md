# joins-1: a deleted index stays if another leader's index of that name is adopted before the tombstone

Status: open

- **Found by** a model tester of [simulator-2](simulator-2-deleted-index-is-merged-before-its-tombstone.md), on real processes. By reading, that fix did not cause it.
- **Kind.** An acknowledged deletion is undone. Trigger: without a group, two followers are promoted while cut off from each other.
- **Promise.** A deleted index does not return, unless a later leader wrote in it.
- **How it shows.** Home creates `orders`, which only west copies, and deletes it. East is promoted and creates its own. West is promoted with a higher epoch
  and writes nothing. East reports, and then home. `orders` keeps the deleted documents. If home reports first, they stay deleted.
- **Cause.** The deleted index is the merge's target, and east's the hidden one. `PendingDeletions.markTarget` spares a target into which a later index
  is merged, even while that join is deferred.
- **Untested fix.** If the tombstone applies to the target and every later hidden index is deferred, make those visible before the target is deleted.
- **How to avoid it.** Promote only one follower, or use a group.
- **Script.** `system-tests/cases/catalog/joins_1_deleted_index_stays_as_merge_target.py`
