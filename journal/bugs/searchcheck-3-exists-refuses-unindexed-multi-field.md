# searchcheck-3: `exists` on an object gets 400 for a multi-field that is not indexed

Status: fixed

- **Found by** a model tester of the fix of search-3.
- **Kind.** Regression. Trigger: plain use.
- **Promise.** Listed queries answer as OpenSearch does, and programs keep working unless their result was wrong.
- **How it shows.** `user.name` is a keyword with a multi-field `text` that has `index: false`. `exists` on `user` or `user.*` gets 400. Release 034bf420
  and OpenSearch give the right matches, which the parent field determines.
- **Cause.** `TermQueries.createExists` requires every selected name to be searchable, including multi-fields.
- **Fix.** The check skips a multi-field whose parent is selected too, and so is checked itself. It costs nothing.
- **Same mistake.** `_exists_:user` and `user:*` in a query string use the same method. A term query over a pattern is still refused, since the multi-field can match other terms.
- **Test.** `UnsearchableFieldTest`
