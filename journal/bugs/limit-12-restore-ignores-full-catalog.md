# limit-12: restores pass the catalog's limit

Status: fixed

- **Found by** a model tester of the limits. Kind: broken promise. Takes: an operator's step. Breaks the catalog's limit; `docs/limits.md` lists what is never refused, and restores are not in that list.
- **Steps.** With a heap of 256 MiB, fill the catalog until a new index gets 429. Restore a deleted index of 500 shards under ten names.
- **How it showed.** Expected: 429. Got: ten times 200, and 24.2 MB of a limit of 13.4 MB. Repeated 2 of 2; the control (ten creations) got 429.
- **Cause** (read). `CatalogBudget.isRefusable` is false for snapshot commands, and `RestoredIndices` checks only `cluster.max_shards`.
- **Fix.** `CatalogBudget` refuses the start of a restore unless its indices fit beside the catalog and the running restores, from any repository. Retained copies of deleted indices do not count, so that none prevents its own restore.
  A restore that has started is not checked again.
- **Cost.** A restore into a full catalog gets 429.
- **Same mistake, also fixed** (read). A restore from a repository is such a command too, and brings its own mappings, as into a smaller cluster after the loss of all regions.
- **Tests.** `CatalogBudgetTest` and `system-tests/cases/memory/limit_12_restore_ignores_full_catalog.py`.
