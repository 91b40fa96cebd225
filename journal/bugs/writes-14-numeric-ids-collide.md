# writes-14: ids that are JSON numbers pass through a double, so distinct documents collide

Status: fixed

- **Found by** model testers of the write path and of clients (also listed as clients-2).
- **How it showed.** The bulk ids 7.1 and 7.10, or 1799020800.123456701 and 1799020800.123456702, named one document. Creates got 409,
  and index actions overwrote each other. `_mget` and the `ids` query returned document 7.1 for 7.10.
- **Cause.** The action line was parsed into a tree, which holds a number's value and not its text.
- **Fix.** `BulkAction` reads `_id` and `_index` from the parser's tokens. For reads, `NumericIds` puts the text back into the tree.
- **Same mistake.** `term`, `terms` and `match` on `_id`, also in `_msearch` and `_delete_by_query`, are fixed too. A number in a query on
  a keyword field is still normalized, as in OpenSearch.
- **Rejected.** `BigDecimal` changes `12e3` and `-0`. Refusing fractions would break clients whose ids happened to survive.
- **Cost.** A read whose body has the key `_id` or `ids` is tokenized twice. A document stored earlier under a converted id, such as
  `12000.0` for `12e3`, keeps that id.
- **Tests.** `BulkParserTest`, `NumericIdsTest`.
