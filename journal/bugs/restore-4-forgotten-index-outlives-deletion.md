# restore-4: an index that a restored leader has forgotten outlives that leader's deletion of its name

Status: fixed

- **Found by** the reading of the fix of [restore-1](restore-1-restored-leader-without-evidence-loses-write.md), and then shown on real processes. Kind: wrong answer. No data is lost.
- **Promise.** A deletion removes every earlier index of its name, also one that the deleting cluster never saw (catalog.md).
- **Trigger.** Without a group, a leader is restored with a clock that is behind, reaches neither its store nor its follower, and gets `accept_loss`. It creates and deletes an index whose name its forgotten branch has used.
- **Cause.** The tombstone's branch has a lower number than the forgotten one, so the follower's index counts as created after the deletion, and is adopted.
- **Fix.** Before it adopts a member's indices, the leader gives each forgotten index of a name that this boot has deleted a tombstone of its UUID (`ForgottenIndices`).
  Later leaders need no `BootOrder` for that tombstone, and it spares an index that has taken the name since.
- **In doubt the index stays:** if the member has both the tombstone and the index, if another cluster has led since, or if a follower or joiner may have written the index.
- **Rejected.** A new origin for the tombstone of the name would also delete a successor.
- **Test.** `RestoreEvidenceTest.deletionOfANameRemovesAForgottenIndexOfAHigherBranchButNoSuccessor`
- **Script.** `system-tests/cases/journal/restore_4_forgotten_index_outlives_deletion.py`
