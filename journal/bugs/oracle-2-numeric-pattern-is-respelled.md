# oracle-2: a prefix, wildcard or query string that is a JSON number is respelled as a double

Status: fixed

- **Found by** a model tester of searches, mappings and clients.
- **Kind.** Wrong answer: an unlisted difference from OpenSearch. Trigger: plain use.
- **Promise.** Listed queries answer as OpenSearch 3.5 does, apart from the listed differences.
- **How it shows.** On a keyword, `{"prefix": {"version": 1.10}}` also matches `1.1` and `1.12`, and `0.0001` or `10000000.5` match nothing. `wildcard` and
  `query_string` use the same texts. A search in OpenSearch takes the number as written in these three queries. It respells the number in `term`,
  `terms`, `match` and `range`, and in the `prefix` of a `_delete_by_query`, so those agree. Release 034bf420 has it too.
- **Cause.** The body's tree holds a double, and `Options.toText` prints it. `NumericIds` restores the text of ids only.
- **Fix.** `NumericIds` restores the text at these positions too. That includes `_delete_by_query`, which must delete what the same search finds.
- **Cost.** A body with one of these queries is parsed twice.
- **Script.** `system-tests/cases/search/oracle_2_numeric_pattern_is_respelled.py`
