# query-5: `bucket_sort` with several keys drops every bucket that lacks one of them

Status: fixed

- **Found by** a model tester of the query engine. Kind: wrong answer, in plain use. public-4 is the same bug.
- **How it showed.** A sort by `_count` and then by an average dropped the largest bucket, which had no value to average.
- **Cause.** `ParentPipeline.createSort` removed the buckets without a value once per criterion.
- **Fix.** As in OpenSearch, a bucket goes only if it lacks all keys, and never under `insert_zeros`. A missing value is last in both directions. `_key` sorts ranges and filters by their names, and a `composite` in ascending order of its values.
- **Test.** `system-tests/cases/search/query_5_bucket_sort_drops_buckets.py` and `system-tests/cases/search/query_5_tie_breaker_drops_largest_bucket.py`.
