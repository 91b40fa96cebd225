# residual-5: resuming retention after a promotion can delete new events by the policy of a replaced template

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** Without a group, a follower that lacks a template's change to a longer policy is promoted and takes events. Before the
  former leader has reported, a user sends `accept_loss` or a `PUT` of the old policy.
- **Cause.** The promotion built the write indices from the replaced template. Only the merge extends their retention, and both requests
  resume the old policy before it.
- **Remains from** [catalog-1](catalog-1-promotion-uses-replaced-template.md).
