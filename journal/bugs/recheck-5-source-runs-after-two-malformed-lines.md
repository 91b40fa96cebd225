# recheck-5: after two malformed action lines, a document that looks like a delete is run

Status: fixed

- **Found by** a model tester of the fix of [writes-13](writes-13-source-runs-as-action.md), with random bulks.
- **Kind.** Lost data. Trigger: a bulk with two malformed action lines in a row, and a source that has the form of an action.
- **Promise.** A malformed bulk action line fails only its own item.
- **How it shows.** Two action lines lack their last brace. The first source is empty, or is `{"index":{"_id":"7","status":201}}`. The second is
  `{"delete":{"_id":"kept"}}`, and that document is deleted. The form with `status` is a regression: 034bf420 runs nothing there.
- **Cause.** `BulkParser` consumes the second malformed line as a source: of the first line in `skipRestOfMalformedItem`, or of the source that
  `isAtAction` took for an invalid action. Both reset `sourcelessLineNumber`, so the next line counts as an unambiguous action.
- **Same mistake.** Seen: after a malformed line, a source `{"index":{"_id":"kept"}}` runs and takes a following misspelled action as its source.
- **Script.** `system-tests/cases/writes/recheck_5_source_runs_after_two_malformed_lines.py`
- **Fix.** A line may be a malformed action if it is no valid JSON, or an action apart from its name. If such a line is taken as the source
  of a failed item, the next line is ambiguous too. An ambiguous action does not run with such a line as its source.
- **Cost.** A valid `delete` after two malformed lines gets 400.
- **Test.** `BulkParserTest.runsNoSourceAfterTwoMalformedLines`.
