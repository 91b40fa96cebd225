# residual-31: a merge can drop settings of one of two indices of one name

Status: fixed

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** Two leaders each create the index, with different settings in the creating request. Or a promoted follower and its former
  leader have each changed a setting of an unfollowed index. The lifecycle policy is not affected.
- **Cause.** The creating request's other settings and a follower's own changes have no change record, so the other side's values stay.
- **Remains from** [catalog-6](catalog-6-merge-drops-settings.md), [catalogcheck-1](catalogcheck-1-setting-overrides-unfollowed-index.md).
- **Fix.** A merged index gets each setting of the other that it lacks and that no user has changed. A follower notes the keys that a user
  changes in a local index, and its promotion gives them change records, so the later leader wins. A copy that is offered to a group
  contributes those that the leader has not changed.
- **Unchanged.** Where both creating requests set one key, the later leader's value stays, as for any item.
- **Test.** `LocalIndexTest.mergeKeepsTheSettingsOfAnUnfollowedCopy` and `mergeKeepsTheSettingsOfBothCreatingRequests`.
- **Cost.** The catalog holds the keys of the settings that a user has changed in a local index.
