# query-7: the term directory counts documents twice if values of `terms` differ only in unpaired surrogates

Status: fixed

- **Found by** a model tester of the query engine. Kind: wrong answer, in plain use.
- **How it showed.** A stream of 12 documents had a `hits.total` of 22.
- **Cause.** Duplicates were removed as Java strings, but both strings encode to the same bytes.
- **Fix.** `TermDirectory.findMatches` removes duplicate keys.
- **Test.** `system-tests/cases/search/query_7_term_directory_counts_twice.py`.
