# workload-2: a delete in an unfollowed copy erases the conflict entry of a version that it never saw

Status: fixed

- **Found by** the simulator, with `--local`. It was not run on real processes.
- **How it showed.** One copy deleted an id and wrote it again, and another wrote that id. The merge stored the displaced version in the conflict
  stream, which erased it later. The version was then nowhere.
- **Cause.** The join removes such a delete from the record, but the join with a third cluster's copy restores it. `ConflictErasure` took any later
  delete as a reason.
- **Fix.** A delete from before `separate_until` erases no entry. That also holds for a delete in the target of a hidden index that was unfollowed.
- **Cost.** An entry stays if its document was deleted just before the copies were united, and the leader had yet to erase it. Another delete erases
  it.
- **Test.** `DuplicateRemovalTest.deleteInAnUnfollowedCopyErasesNoEntry`, and a mutant of `LocalDataMutationTest`.
