# identity-3: an acknowledged deletion is undone by an older index that the tombstone spares

Status: fixed

- **Found by** the simulator, with seed 90000612 of `--local`. It was not run on real processes. Kind: wrong answer.
- **Trigger.** A leader that had skipped a name as a follower creates and deletes an index of that name. Its successor still has that index, and adopts the earlier leader's index of the name from a third
  cluster before the tombstone arrives.
- **How it showed.** The deleted index stayed with its documents, although nobody wrote in it.
- **Cause.** `PendingDeletions.markTarget` deletes a target only if the tombstone applies to each hidden index, or that one is later and not yet joined. An index before the tombstone's `min_epoch` was neither.
- **Fix.** While its join is deferred, such an index gets a recovered name, and the target is deleted alone.
- **Rejected.** Letting it take over the name, as a later index does. A pending deletion would have to store `min_epoch`, which older nodes ignore.
- **Test.** `SeparateIndicesTest.deletionIsNotBlockedByAHiddenIndexThatItSpares`
