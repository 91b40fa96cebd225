# residual-13: after a missing line feed in a bulk, a document that looks like an action is run as one

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A bulk lacks the line feed between a source and the next action. That action's source has the form of an action, such as
  `{"delete":{"_id":"kept"}}`.
- **Cause.** `BulkParser` does not inspect source lines for a second object, so the following line counts as an action.
- **Remains from** [writes-13](writes-13-source-runs-as-action.md).
