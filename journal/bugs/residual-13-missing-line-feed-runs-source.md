# residual-13: after a missing line feed in a bulk, a document that looks like an action is run as one

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** A bulk lacks the line feed between a source and the next action. That action's source has the form of an action, such as
  `{"delete":{"_id":"kept"}}`.
- **Cause.** `BulkParser` does not inspect source lines for a second object, so the following line counts as an action.
- **Remains from** [writes-13](writes-13-source-runs-as-action.md).
- **Fix.** `BulkParser` checks whether a line that it leaves ends with an action after other content. That action gets 400 as an item of its
  own, and takes the next line as its source, so later items keep their positions and a valid `delete` after it runs.
- **Same mistake.** Fixed: an action appended to a `delete`, to a truncated source, or to the source of a malformed item. An appended
  `delete` got no result, which shifted the others.
- **Rejected.** Treating the line after every invalid source as ambiguous would fail a valid `delete` because of another item.
- **Cost.** A source that ends with two closing braces is scanned once more.
- **Test.** `BulkParserTest.failsAnActionThatLacksItsLineFeedAndRunsNoSourceOfIt`.
