# residual-10: a generation can keep the shorter policy of a replaced template after two failovers

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A leader builds a generation from a template that another leader had replaced. Its user then changes that template, and
  another cluster leads.
- **Cause.** The generation keeps the policy with which it was created, since the user's change counts as a choice for its successors only.
  The simulator's `RetentionChecker` exempts this case.
- **Remains from** [retention-2](retention-2-policies-of-one-name.md).
