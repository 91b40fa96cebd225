# mapping-3: a quoted asterisk is not an open bound in a `query_string` range

Status: fixed

- **Found by** a model tester of searches, mappings and clients.
- **Promise.** Listed queries answer as OpenSearch 3.5 does.
- **How it shows.** `code:["*" TO b]` misses the keyword `#1`. OpenSearch 3.5 finds it.
  Release 034bf420 has it too.
- **Cause.** Lucene's parser opens a bound only for an unquoted asterisk.
- **Fix.** `QueryStringCompiler` opens it for a quoted one too.
- **Cost.** A literal asterisk as a bound needs a `range` query.
- **Script.** `system-tests/cases/search/mapping_3_quoted_asterisk_bounds_range.py`
