# residual-35: a user's template for `convoy-conflicts` can block the merge of a tail

Status: suspected

- **Kind.** Hang. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A user's own template for that stream refuses a conflict entry. Reads stay `incomplete` until the user corrects it.
- **Cause.** The merge waits until its conflict entries are stored, and only the built-in template is exempt from the catalog's limits and
  maps every field.
- **Remains from** [catalog-10](catalog-10-full-catalog-blocks-merge.md).
