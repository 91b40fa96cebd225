# residual-5: resuming retention after a promotion can delete new events by the policy of a replaced template

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** Without a group, a follower that lacks a template's change to a longer policy is promoted and takes events. Before the
  former leader has reported, a user sends `accept_loss` or a `PUT` of the old policy.
- **Cause.** The promotion built the write indices from the replaced template. Only the merge extends their retention, and both requests
  resume the old policy before it.
- **Remains from** [catalog-1](catalog-1-promotion-uses-replaced-template.md).
- **Fix.** An index that takes writes while the catalog is unverified has `template_unverified`. A `PUT` of its policy resumes it only
  once a user has also put a template that names this policy, or has named the policy for the index.
- **Same mistake.** The flag covers plain indices, and the write index that a leader had at its boot.
- **Unchanged.** `accept_loss` resumes everything. It is the user's statement that the other cluster's changes are lost, those of
  templates too, and docs/lifecycle.md says so.
- **Cost.** Resuming retention during an outage takes a `PUT` of each template as well.
- **Test.** `RetentionGuardTest.policyDoesNotResumeForAGenerationOfAnUnverifiedTemplate`.
