# known-19: complete searches miss a document whose value the leader's mapping refuses

Status: fixed

- **Found by** a model's review of the admitted limits, and shown by a model tester of the promises. Kind: wrong answer, after one failover. It was the cost of [joins-7](joins-7-mapping-conflict-hides-document.md), and [residual-26](residual-26-token-of-refused-document.md) had dismissed its second half.
- **How it showed.** Home acknowledged a text in a new field, and the successor mapped that field as a number. After the merge, `exists` with the write's token got 200 without the document. A document with a refused `@timestamp` was missing from every complete read.
- **Cause.** The join left the value unindexed, or the document in `convoy-conflicts`, and only that stream said so.
- **Fix.** Before such a step is logged, the catalog lists the index and the paths (`UnindexedPaths`). Followers mirror the list, and a merge of catalogs unites it. A read that can depend on a listed path is `incomplete`.
  It gets 503 if it demands freshness or has a token from before the merge. Health names the fields, and [an operator](consent-1-accepted-region-clears-unindexed-values.md) clears the list.
- **Rejected.** Marking the whole index: one odd value would stop every fresh read of a stream. Finding the read fields by compiling the query: a path below a leaf, or one that `strict` refused, compiles to nothing. `FieldMentions` reads the request's text instead, and errs towards `incomplete`.
- **Cost.** After such a merge, fresh reads of those fields need an operator or `allow_incomplete`, and so do fresh scrolls and `_delete_by_query` of that name. Other reads test one empty list.
- **Not covered.** Merges by a cluster with a node of 0.4.0 or 0.3.0 leave only their conflict entries ([residual-18](residual-18-stored-errors-stay.md)). For restores, see [archive-4](archive-4-restore-forgets-unindexed-values.md).
- **Tests.** `system-tests/cases/merge/known_19_conflicting_mappings_hide_document.py` and `FieldMentionsTest`.
