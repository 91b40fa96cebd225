# retest-8: complete searches miss documents if only one leader had changed `dynamic` or `ignore_malformed`

Status: fixed

- **Found by** a model tester of the fix of [retest-3](retest-3-merge-ignores-order-of-mapping-updates.md), on real processes. Kind: wrong answer. Trigger: one failover, and a `PUT _mapping` near it.
- **Promise.** A merged document is as if the operations had run in origin order (tail-recovery.md). An update never changes what earlier documents indexed (mappings.md).
- **How it shows.** In both cases a search with `max_staleness=0` gets 200 without the document, and nothing is listed under `unindexed_values`.
  - Home sets `dynamic` from `false` to `true`, and the successor lacks that. The new fields of the successor's documents stay unmapped, although the merged mapping has `dynamic: true`.
  - The successor sets `coerce: false` with `ignore_malformed`. The join drops a tail's `"17"`, which home had indexed.
- **Cause.** `FieldTypeConflicts.listDivergentPaths` compares neither `dynamic` nor `coerce`. The first case has no field in either mapping, so only its object's path can be listed.
- **Same mistake, by reading.** Neither list compares `normalizer_filter` or a field alias's `path`, which can differ if both leaders create the index.
- **Fix.** `listOpenedObjects` lists an object whose `dynamic: false` the merge ends, and `listDivergentPaths` a field that drops coercible values on one side only. `normalizer_filter` and `path` count as conflicts. `FieldTypeConflictsTest` has the rules.
- **Rejected.** Comparing `dynamic` with the member's mapping. A leader that has set `false` would then make every read of the index `incomplete` at the merge of a lagging member.
- **Test.** `system-tests/cases/merge/retest_8_merge_ignores_dynamic_and_ignore_malformed.py`
