# residual-38: a query over hundreds of fields of an oversized document from an earlier release can run out of memory

Status: fixed

- **Found by** a model's reading of [memory-6](memory-6-many-values-in-multi-fields.md).
- **How it showed.** 034bf420 logged 800,000 numbers under 100 multi-fields. After the upgrade, and before the flush, a search that summed
  each field ended a node of 512 MiB with OutOfMemoryError.
- **Cause.** `PartitionedColumns` builds a few columns at a time and drops the earlier ones, but the search kept them, outside any budget.
- **Fix.** `ColumnAccount` charges them to the search, which gets 429 once they exceed `searches`. Each charge also checks its `timeout`.
- **Cost.** Such a search is refused until the tail is flushed. The charge is an upper bound, so some searches that would fit are refused too.
- **Tests.** `system-tests/cases/memory/residual_38_wide_query_of_oversized_tail.py`, `OversizedTailTest`.
