# known-25: an unfollowed index expires while its copies are being united

Status: fixed

- **Found by** the reading of the fix of [identity-7](identity-7-deletion-during-reunion-keeps-older-copy.md), and shown by a test of the controller. Kind: lost data. Trigger: a forced promotion with an unfollowed index that has a policy.
- **How it showed.** Retention removed the index in the interval in which a user's deletion gets 503. That removes the united copies with their unmerged writes, and spares the awaited one. The test shows the expiry; the loss was only read.
- **Fix.** Retention waits for the same condition as the deletion (`UnfollowedCopies.findAwaitedMember`).
- **Cost.** Such an index outlives its policy until the member's tail is merged or its loss is accepted.
- **The other half is no bug.** A document that was deleted in one copy returns if the other copy has a version that the delete never saw ([identity-8](identity-8-deleted-version-returns-from-third-copy.md)).
  The delete was sent to a local index, and applying it to the leader's would destroy acknowledged writes, as in [catalogcheck-3](catalogcheck-3-local-delete-removes-leader-document.md).
  Nor is it silent: the promotion gets a 400 that names the index, and only `force` unites the copies.
- **Test.** `RetainedDeletionsTest.unfollowedIndexDoesNotExpireWhileAnotherCopyIsBeingMergedIntoIt`

## Review

A model that had not written the argument tried to refute it. Its other half stands, by reading: the delete was addressed to a local index, and the promotion refuses without `force`.
