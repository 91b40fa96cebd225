# retest-3: complete searches miss documents because a merge ignores the order of mapping updates and writes

Status: fixed

- **Found by** a model tester of the fix of [rejoin-2](rejoin-2-merge-truncates-fractions.md), on real processes. Kind: wrong answer. Trigger: one automatic failover, and a `PUT _mapping` near it.
- **Promise.** A merged document is as if the operations had run in origin order (tail-recovery.md). An update never changes what earlier documents indexed (mappings.md). Outages alone cause no falsely complete read (failover.md).
- **How it shows.** In both cases a search with `max_staleness=0` gets 200 without the document, health is green, and there is no conflict entry.
  - Home acknowledges a new multi-field, or a new field under `dynamic: false`, and the successor lacks it. The merged mapping has the field, but no document that the successor took before the merge has it indexed. That covers the whole outage.
  - The successor lowers `ignore_above`, and has written to the shard. The join then drops a tail's value that home had indexed. rejoin-2 lists this as read.
- **Cause.** `IndexAdoption.mergeMapping` adds the member's fields and reindexes nothing. A join parses the tail under the leader's present mapping. `FieldTypeConflicts.listConflictingPaths` skips a field that the leader lacks, and the parameters that can change.
- **Same mistake, seen.** If both leaders create the index and the successor's field has `index: false`, a `query_string` without fields misses the tail's value.
- **Fix.** A merge of catalogs also lists `FieldTypeConflicts.listDivergentPaths` in `UnindexedPaths`, so reads of those fields are `incomplete` until the operator has rewritten the documents. That covers `index: false` too. `FieldTypeConflictsTest` has the rule.
- **Cost.** The controller cannot see the documents, so it lists such a field even if none is affected. That takes one of these mapping updates which a merged member has not mirrored, or has alone.
- **Failed.** Listing a differing `enabled` too turned the 400 of [lead-11](lead-11-disabled-object-of-tail.md) into a 503.
- **Rejected.** Reindexing the successor's documents, which would change their sequence numbers on every copy and follower.
- **Test.** `system-tests/cases/merge/retest_3_merge_ignores_order_of_mapping_updates.py`
