# recheck-6: a full catalog blocks a tail whose documents need new fields

Status: open

- **Found by** a model tester of the fix of [catalog-10](catalog-10-full-catalog-blocks-merge.md).
- **Kind.** Hang. Trigger: a full catalog, and a failover in which the leader's mapping adds fields that the former leader's ignored. Nothing is lost.
- **Promise.** A full catalog never refuses another region's changes, and a returning leader's writes become searchable.
- **How it shows.** `orders` has `dynamic: false`, and home's tail has a document with unmapped fields. East is promoted, sets `dynamic: true` and writes
  to the shard. No document of the tail is merged, and reads stay `incomplete`. The log repeats "the [catalog] budget holds ...".
- **Cause.** The join maps the new fields with a dynamic `PutMapping`, which `CatalogBudget` refuses. `PrimaryWrites.refuseNewFields` then fails the whole step.
- **Suggested fix, untested.** Exempt the mapping updates of a merge from the budget, or move such a document to the conflict stream.
- **Same mistake.** By reading: two merged indices of one name whose `dynamic` differs.
- **Script.** `system-tests/cases/catalog/recheck_6_full_catalog_blocks_tail_fields.py`
