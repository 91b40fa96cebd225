# identity-7: deleting a half-united index removes one shared copy and keeps an older one

Status: fixed

- **Found by** the simulator, with seeds 94002706 (at 9f2f75ba) and 92001073 (at 4d6df37c) of `--local`. It was not run on real processes. Kind: lost data.
- **Trigger.** A cluster with an unfollowed index is promoted. One member mirrors its entry of that index, and the other does not. A user deletes the index before both tails are merged.
- **How it showed.** The tombstone spared the second member's copy, which was adopted again. The first member had mirrored the deletion and removed its own, with a write that nobody else held,
  so the index returned with an older version. In the other seed, the first member's copy brought deleted writes back into the spared one.
- **Cause.** A deletion of a formerly local index means only that copy before the copies are united, and all of them afterwards. In between it meant both.
- **Fix.** From the first merge of another cluster's entry until the tails of all members have arrived, the deletion gets 503 (`UnfollowedCopies.checkDeletable`). `accept_loss` ends the wait.
- **Cost.** An index that was ever unfollowed and united cannot be deleted while a member's tail is outstanding, also after later failovers.
- **Rejected.** Letting the tombstone cover every copy of the UUID, which deletes writes that its author never saw. Since this bug, only a promotion with `force`
  [unites the copies](../limits-of-index-identity.md#promotions-with-an-unfollowed-index).
- **Later.** [known-25](known-25-expiry-during-join-of-unfollowed-copies.md) is an expiry in the same interval.
- **Test.** `RetainedDeletionsTest.unfollowedIndexIsNotDeletedWhileAnotherCopyIsBeingMergedIntoIt`
