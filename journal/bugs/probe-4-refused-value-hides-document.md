# probe-4: a merge still leaves out a document with a long keyword or a mixed array

Status: open

- **Found by** a model tester of the fix of [joins-7](joins-7-mapping-conflict-hides-acknowledged-document.md), with `system-tests/history/check_mapping_conflicts.py`. Kind: wrong answer.
- **Trigger.** Two leaders map a new field differently. The former leader's document has a text above 32,766 bytes where the successor has a `keyword`. Or it has an array like `[1, {"name": "x"}]`
  in a disabled object, where the successor maps new fields dynamically.
- **Promise.** A value that the leader's mapping refuses stays in the source and is not indexed (tail-recovery.md). The exception for "the mapping's limits" can be read to cover the long value, but not the array.
- **How it shows.** Complete reads in both regions lack the acknowledged document. It is only in `convoy-conflicts`. The other 813 documents of that program's 132 pairs of mappings were stored.
- **Cause, by reading.** `ValueConverter.checkTermLength`, and the check of a new field with two types in one document, throw without regard to `skipsViolations`.
- **Script.** `system-tests/cases/merge/probe_4_refused_value_hides_document.py`
