# reports-2: a `range` aggregation rounds longs above 2^53

Status: fixed

- **Found by** a model reviewer. Kind: wrong answer.
- **How it showed.** Four timestamps in nanoseconds, split in the middle, gave buckets of 0 and 4. The `range` query gave 2 and 2.
- **Fix.** If a value and a bound are equal as doubles, they are compared exactly. Other values cost nothing more.
- **Same kind.** The keys of `histogram` and the results of metrics are doubles in the response itself, as in OpenSearch. docs/search.md now says so.
- **Test.** `BucketBoundsAndOrderTest`.
