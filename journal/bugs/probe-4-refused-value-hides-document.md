# probe-4: a merge still leaves out a document with a long keyword or a mixed array

Status: fixed

- **Found by** a model tester of the fix of [joins-7](joins-7-mapping-conflict-hides-acknowledged-document.md), with `system-tests/history/check_mapping_conflicts.py`. Kind: wrong answer.
- **Trigger.** Two leaders map a new field differently. The former leader's document has a text above 32,766 bytes where the successor has a `keyword`. Or it has an array like `[1, {"name": "x"}]`
  in a disabled object, where the successor maps new fields dynamically.
- **Promise.** A value that the leader's mapping refuses stays in the source and is not indexed (tail-recovery.md). The exception for "the mapping's limits" can be read to cover the long value, but not the array.
- **How it shows.** Complete reads in both regions lack the acknowledged document. It is only in `convoy-conflicts`. The other 813 documents of that program's 132 pairs of mappings were stored.
- **Cause.** `ValueConverter.checkTermLength`, and the check of a new field with two types in one document, throw without regard to `skipsViolations`.
- **Fix.** In a merge, `StructureParser` logs an immense term as an unindexed value. A new field takes the type of its earlier values, and the others are skipped as violations. So is the value of a blank field name, which had the same effect.
- **Cost.** The long value is missing from the field's multi-fields too. A merged source above 32,766 bytes bypasses the known layouts.
- **Rejected.** Skipping the term in `ValueConverter`: the log would bind it to the field, and a copy on an earlier release would fail on it.
- **Test.** `MappingViolationTest`
- **Script.** `system-tests/cases/merge/probe_4_refused_value_hides_document.py`
