# connector-9: during a merge, a moved `is_write_index` gives writes 400

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes, first in a run under load. Kind: events refused for good.
- **How it showed.** The tail moved the flag to a new index. For about 0.4 s of the merge, writes got 400 "no write index is defined".
- **Cause and fix.** Those of [connector-8](connector-8-merge-splits-alias-swap.md). That 400 is also a 503 now while a former leader is awaited.
- **Tests.** `AliasMergeTest.swapToANewIndexTakesEffectWithItsAdoption`, and `system-tests/cases/catalog/connector_9_merge_leaves_alias_without_write_index.py`
