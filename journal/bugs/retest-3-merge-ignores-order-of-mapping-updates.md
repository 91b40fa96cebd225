# retest-3: complete searches miss documents because a merge ignores the order of mapping updates and writes

Status: open

- **Found by** a model tester of the fix of [rejoin-2](rejoin-2-merge-truncates-fractions.md), on real processes. Kind: wrong answer. Trigger: one automatic failover, and a `PUT _mapping` near it.
- **Promise.** A merged document is as if the operations had run in origin order (tail-recovery.md). An update never changes what earlier documents indexed (mappings.md). Outages alone cause no falsely complete read (failover.md).
- **How it shows.** In both cases a search with `max_staleness=0` gets 200 without the document, health is green, and there is no conflict entry.
  - Home acknowledges a new multi-field, or a new field under `dynamic: false`, and the successor lacks it. The merged mapping has the field, but no document that the successor took before the merge has it indexed. That covers the whole outage.
  - The successor lowers `ignore_above`, and has written to the shard. The join then drops a tail's value that home had indexed. rejoin-2 lists this as read.
- **Cause.** `IndexAdoption.mergeMapping` adds the member's fields and reindexes nothing. A join parses the tail under the leader's present mapping. `FieldTypeConflicts.listConflictingPaths` skips a field that the leader lacks, and the parameters that can change.
- **Suggested fix.** List in `UnindexedPaths` each added multi-field, and each added field under `dynamic: false`, if the leader has written to the index in its own epoch. A join can list a path whose value it drops by `ignore_above` or `ignore_malformed`, if the member's definition differs.
- **Same mistake, seen.** If both leaders create the index and the successor's field has `index: false`, a `query_string` without fields misses the tail's value.
- **Script.** `system-tests/cases/merge/retest_3_merge_ignores_order_of_mapping_updates.py`
