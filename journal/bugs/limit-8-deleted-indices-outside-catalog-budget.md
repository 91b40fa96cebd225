# limit-8: deleted indices fill the heap outside the catalog's budget

Status: fixed

- **Found by** a model tester of the limits. Kind: crash. Takes: many deletions of indices with distinct, large mappings within the undelete period. Breaks the catalog's limit.
- **Steps.** On three nodes of 512 MiB, create and delete an index with its own mapping of 900 KB, repeatedly.
- **How it showed.** Expected: 429, or snapshots that expire early. Got: `OutOfMemoryError` after 440 and 444 indices, and no 429. In one run a second node exited after the restart, and a get failed for 40 s.
  On one node of 256 MiB, `convoy_catalog_used_bytes` stayed below 2 MB; from 168 indices on, the node exited eight times, each after 4 to 16 further indices.
  Repeated 2 of 2; the control (`purge=true`, 1,000 indices) passed.
- **Cause** (read). `CatalogSize` omits `detachedIndices`. `journal/undelete-and-restores.md` relies on their sharing mappings, which dynamic fields prevent, and `DeletedIndices.MAX_INDEX_COUNT` bounds only their number.
  A retention of hours keeps many times the live catalog, and the advice of the 429, to delete indices, frees no mapping for 24 hours.
- **Fix.** A snapshot expires early once the distinct mappings that only later snapshots have exceed the catalog's limit. So the deletion of a whole catalog stays restorable, and no request is refused for deleted indices.
- **Cost.** Such snapshots end before the undelete period, with a warning in the log. Their mappings can take as much heap as the catalog itself.
- **Tests.** `CatalogBudgetTest` and `system-tests/cases/memory/limit_8_deleted_indices_outside_catalog_budget.py`.
