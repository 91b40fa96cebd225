# catalog-1: an elected leader builds its write indices from a replaced template

Status: fixed

- **Found by** a model tester of the catalog across regions.
- **How it showed.** In a group, east lagged while a template's policy went from 3 s to 365 d. East was elected, its new write index
  named the 3 s policy, and 20 of 20 acknowledged events were deleted within 12 s.
- **Cause.** `Leadership.promote` rolls every stream over before the majority's changes are merged, and nothing revisited those write
  indices. Their mappings and shard counts were stale too.
- **Fix.** A merge that changes the composed settings or mappings of a stream rolls it over in the same transaction. In a group that
  precedes the first lease. Without one the stale index can hold events, so `RetentionGuard.extendToCurrentTemplates` also gives it the
  new policy if that is longer and no user has named one.
- **Same mistake.** Fixed: plain indices of a replaced template, a restored leader's write index, and indices that a leader adopts from
  a member with the replaced template. Until the merge, such a leader's policies are paused. A `PUT` of the old policy or `accept_loss`
  resumes it for the stale index too, which is what those requests ask for.
- **Rejected.** An ordinary change record for the extension would be later than a user's longer policy in a third cluster's tail, and
  replace it. The record is therefore marked `extends_retention`, and merges by length.
- **Cost.** One more generation per affected stream, which does not count against the retry window. An index can get a longer policy
  than it had when it was created.
- **Test.** `MergedTargetsTest.mergedTemplateTakesEffectBeforeTheNextWrite`, and the tests of replaced templates in
  `RetentionGuardTest`.
