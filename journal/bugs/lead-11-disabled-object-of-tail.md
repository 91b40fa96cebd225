# lead-11: an object stays searchable after a merge in which the leader's `enabled: false` won

Status: fixed

- **Found by** a model tester who followed up the leads of others. Kind: wrong answer, after one failover.
- **How it showed.** A tail indexed `detail.code`, and the successor mapped `detail` with `enabled: false`. A query on the field found documents, also later ones, where a new index with the merged mapping answers 400.
- **Cause.** An unforked tail is appended with its logged mappings if they agree with the catalog. The test merged them into the catalog's, and an update that omits `enabled` conflicts with nothing. The logged definition then outranked the catalog's for good.
- **Fix.** `MergePlan.agreesWithCatalog` merges in both directions. Such a tail is indexed again under the leader's mapping.
- **Tests.** `system-tests/cases/merge/lead_11_disabled_object_of_tail.py` and `TailImportTest`.
