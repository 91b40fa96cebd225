# query-3: the `max_score` of a page after the last hit depends on the layout

Status: fixed

- **Found by** a model tester of the query engine. Kind: wrong answer, in plain use.
- **How it showed.** With `track_scores` and a `search_after` beyond the last value, it was 1.0 from the memory tail and null from a segment.
- **Cause.** The search by sort key skips the values of earlier pages, so no match recorded its score.
- **Fix.** If that search leaves the queue without a score, the segment is scanned.
- **Rejected.** No `max_score` without hits: OpenSearch reports one.
- **Cost.** Such a page scans segments until one has a match.
- **Test.** `system-tests/cases/search/query_3_max_score_of_empty_page.py`.
