# residual-3: when a group forms, the deletes in a copy that was unfollowed before the upgrade remove the leader's documents

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** A follower has deleted ids in an unfollowed index, the leader holds those ids, and the regions form a group. Either the
  index is from before feature level 3, or the leader fails after the member has mirrored the catalog and before the merge ends.
- **Cause.** In both cases the tail is joined by origin and not as a joiner's, so the member's deletes win. An old index is sent whole, and
  its old versions must not become new writes.
- **Remains from** [catalogcheck-5](catalogcheck-5-joiner-delete-in-unfollowed-index.md).
- **Fix.** That of [residual-2](residual-2-delete-in-unfollowed-copy-after-promotion.md). For an offered copy, `separate_until` lies just
  above the member's own branch. It is part of the index's entry, so the next leader has it too.
- **Cost.** Logs that repeat origins do not show what a copy had seen. There, every document that either copy holds survives.
- **Test.** `SeparateDeletesTest.deleteSparesTheDocumentsOfTheOtherCopy` and `LocalIndexTest.offeredCopyStaysSeparateForEveryBranchOfItsCluster`.
