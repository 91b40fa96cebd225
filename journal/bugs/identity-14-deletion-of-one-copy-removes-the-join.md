# identity-14: the deletion of an unfollowed copy removes a later leader's join of both copies

Status: fixed

- **Found by** the simulator, with seed 111000924 of `--reunions`. It was not run on real processes. Kind: lost data. It needs a promotion with `force`.
- **Trigger.** Home unfollows an index and is promoted, and east mirrors that copy. East is promoted and joins west's original copy with it. Home, which is cut off, deletes its copy.
- **How it showed.** The merge of home's tombstone deleted the joined index, with a write of west that home had never seen.
- **Cause.** The tombstone spares the earlier copy by its origin, but the joined index has the origin of home's promotion. [identity-7](identity-7-deletion-during-reunion-keeps-older-copy.md) refuses such a deletion only on the leader that joins.
- **Fix.** An index records the last epoch that joined such copies, in `united_epoch`. A tombstone that spares earlier copies does not apply if it is from before that epoch.
- **Cost.** The index stays with the documents of both copies, as after a later leader's write.
- **Rejected.** Refusing the deletion from the promotion on: an index could then not be deleted while the former leader is dark.
- **Test.** `DeleteBoundaryTest.deletionOfAnUnfollowedCopySparesItsJoinWithAnotherCopy`
