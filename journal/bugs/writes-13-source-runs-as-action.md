# writes-13: after a misspelled bulk action its document runs as an action

Status: fixed

- **Found by** model testers of the write path and of clients (also listed as clients-4).
- **How it showed.** `{"indx":{}}` with the source `{"index":5,"serial":1}` failed the next valid item and shifted later results. With
  the source `{"delete":{"_id":"kept"}}`, that document was deleted.
- **Cause.** `BulkParser` resumed at the first line whose first key was an action's name.
- **Fix.** It resumes only at a valid action, or an invalid one with `_id` or `_index`. It also tracks whether a line stands where the failed item's source could. Such a line
  runs only if it takes a source and the next line is no action. Otherwise it gets 400 as ambiguous, in an item of its own.
- **Same mistake.** An action and its source on one line took the next action as their source. After an action and a blank line, a
  source that looks like a delete ran. Several malformed items in a row got one result, which shifted the rest. All are fixed.
- **Rejected.** Refusing the whole request fails valid items that shippers then drop. Taking the ambiguous line as the source would
  silently skip a real delete after a misspelled one. Guessing the intended action by spelling can delete.
- **Cost.** A valid delete directly after a malformed line gets 400. If the line was a source after all, the response has one item more
  than the client meant. A source line with a second object appended is not inspected here, so the line after it counts as an action.
- **Test.** `BulkParserTest`.
