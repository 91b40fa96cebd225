# recheck-6: a full catalog blocks a tail whose documents need new fields

Status: fixed

- **Found by** a model tester of the fix of [catalog-10](catalog-10-full-catalog-blocks-merge.md).
- **Kind.** Hang. Trigger: a full catalog, and a failover in which the leader's mapping adds fields that the former leader's ignored. Nothing is lost.
- **Promise.** A full catalog never refuses another region's changes, and a returning leader's writes become searchable.
- **How it shows.** `orders` has `dynamic: false`, and home's tail has a document with unmapped fields. East is promoted, sets `dynamic: true` and writes
  to the shard. No document of the tail is merged, and reads stay `incomplete`. The log repeats "the [catalog] budget holds ...".
- **Cause.** The join maps the new fields with a dynamic `PutMapping`, which `CatalogBudget` refuses. `PrimaryWrites.refuseNewFields` then fails the whole step.
- **Fix.** From feature level 3, a merge marks its mapping updates, and the budget exempts them.
- **Cost.** A merge can grow a full catalog by the fields of its documents.
- **Same mistake.** The merge of two indices of one name takes the same path.
- **Script.** `system-tests/cases/catalog/recheck_6_full_catalog_blocks_tail_fields.py`
