# query-2: `top_hits`, `top_metrics` and `inner_hits` compare milliseconds with nanoseconds

Status: fixed

- **Found by** a model tester of the query engine. Kind: wrong answer, in plain use.
- **How it showed.** In a stream whose newer generation has `date_nanos`, every hit of that generation counted as later than every other.
- **Cause.** The coordinator sends the definitions that compiling the newest mapping looked up. `SortSource` skipped the lookup of the nanosecond column if its own mapping had one, so the `date` shards never heard of it.
- **Fix.** It always looks the column up.
- **Test.** `system-tests/cases/search/query_2_top_hits_date_nanos.py`.
