# residual-10: a generation can keep the shorter policy of a replaced template after two failovers

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** A leader builds a generation from a template that another leader had replaced. Its user then changes that template, and
  another cluster leads.
- **Cause.** The generation keeps the policy with which it was created, since the user's change counts as a choice for its successors only.
  The simulator's `RetentionChecker` exempts this case.
- **Remains from** [retention-2](retention-2-policies-of-one-name.md).
- **How it showed.** The first step of a report replaced the leader's template by the later one. When the second step adopted the
  generation, no catalog had the longer version any more.
- **Fix.** `DisplacedTemplates` stores in the stream the origin and policy of a template version that loses a merge. Each later adoption
  extends the generations whose cluster never saw that version.
- **Cost.** A stream keeps up to 16 such records. A generation that was built after the user's change is extended too.
- **Test.** `RetentionGuardTest.generationOfAReplacedTemplateGetsItsPolicyUnderAThirdLeader`.
