# residual-31: a merge can drop settings of one of two indices of one name

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** Two leaders each create the index, with different settings in the creating request. Or a promoted follower and its former
  leader have each changed a setting of an unfollowed index. The lifecycle policy is not affected.
- **Cause.** The creating request's other settings and a follower's own changes have no change record, so the other side's values stay.
- **Remains from** [catalog-6](catalog-6-merge-drops-settings.md), [catalogcheck-1](catalogcheck-1-setting-overrides-unfollowed-index.md).
