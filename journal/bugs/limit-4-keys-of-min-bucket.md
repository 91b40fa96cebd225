# limit-4: `min_bucket` brings back the crash of memory-11

Status: fixed

- **Found by** a model tester of the limits. Kind: crash. Takes: one search of 20 KB. Breaks the [heap budgets](../../docs/limits.md).
- **Steps.** Those of `memory_11_aggregation_rendering.py`, with `{"min_bucket": {"buckets_path": "minutes>_count"}}` beside the histogram.
- **How it showed.** Expected: 400 or 429, as the control without `min_bucket` gets. Got: `OutOfMemoryError`. Repeated 2 of 2.
- **Cause** (read). `Pipelines.summarizeValues` formats the key of every tied bucket into a list; `applySteps` charges 160 bytes for the whole result.
- **Fix.** The result keeps the tied keys, charged at 8 bytes each, and formats them as the response takes them.
- **Cost.** None.
- **Tests.** `SearchBudgetCoverageTest` and `system-tests/cases/memory/limit_4_keys_of_min_bucket.py`. The node has a heap of 1 GiB and four processors.
