# overlap-1: after a deletion, a group stores a second unfollowed copy's stale version over a newer one

Status: fixed

- **Found by** the simulator, with seed 961 of `--local` at fa8abcc8. A model tester reproduced it on real processes from a summary of that trace. Kind: wrong answer.
  034bf420 passes the script.
- **Trigger.** Two followers unfollow an index, and the leader writes an id between the two unfollows. The first follower writes that id too. The leader deletes
  the index, and the followers join a group in the same order.
- **Promise.** A group stores the documents that a cluster took before it joined as new writes. The second follower had only replicated this one.
- **How it shows.** The deleted index's version replaces the first follower's acknowledged put, which is then only in `convoy-conflicts`. Without the deletion, the put stays.
- **Cause.** `TailImport.joinPage` tells a joiner's own writes from replicated ones by the target's marks. After the deletion those come from the first copy alone, so
  `PageJoin.planNewWrite` stores the leader's later version as a new write.
- **Rejected.** Skipping a replicated version wherever the id has a record would also keep an older version from the first copy. That copy's documents are new writes
  by then, and no longer have the origins that would order the two.
- **Fix.** A cluster with an unfollowed index gets 400 for `PUT /_failover/group` (`UnfollowedIndexGuardTest`), so no such copy becomes new writes. Its user copies the documents and deletes the index first.
- **Script.** `system-tests/cases/catalog/overlap_1_second_unfollowed_copy_stores_stale_version.py`
