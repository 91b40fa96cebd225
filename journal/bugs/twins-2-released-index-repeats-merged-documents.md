# twins-2: a wildcard returns documents twice after an unfollowed copy of a merged index enters a failover group

Status: fixed

- **Found by** the model fixer of [collision-1](collision-1-wildcard-reads-merged-documents-twice.md), of which it is the remainder. Reproduced on real processes. Kind: wrong answer.
  034bf420 passes the script.
- **Trigger.** A follower unfollows an index, a later leader merges the shared copy into another index, and the clusters then form a group.
- **Promise.** Colliding indices merge by id or become `NAME-recovered-...`. Here both happen.
- **How it shows.** `orders*` returns each merged document from both indices. From the code, the same follows a promotion if the index is from before feature level 3,
  the target's deletion is pending, or a leader has had the two under separate names.
- **Cause.** `UnfollowedCopies.needsRelease` still releases the hidden index in these cases.
- **Why the fix of collision-1 does not apply.** A group stores the copy's documents as new writes in the hidden index. Their origins would repeat those of the target, which lost a
  version in [workload-8](workload-8-unfollowed-copy-of-hidden-index.md). Under separate names, a user may have deleted a duplicate, and a join would delete the remaining copy too.
- **Not tried.** Storing a joiner's copy of a hidden index in a `join_branch`, like a joiner's own index.
- **Fix.** A cluster with an unfollowed index gets 400 for `PUT /_failover/group` (`UnfollowedIndexGuardTest`). Its user copies the documents and deletes the index first.
- **What remains.** After a promotion in the other cases above, the index keeps a recovered name, and `NAME*` can return a document from both. Each index by itself, and each alias, is right.
- **Script.** `system-tests/cases/catalog/twins_2_released_index_repeats_merged_documents.py`
