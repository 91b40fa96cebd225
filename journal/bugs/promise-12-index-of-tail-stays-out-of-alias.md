# promise-12: complete reads lack the documents of a tail's index whose name the successor has for an alias

Status: fixed

- **Found by** a model that read the merge rules after [frozen-1](frozen-1-index-hides-alias-of-tail.md), and then shown on real processes. Kind: wrong answer.
- **Cause.** The adoption gave the stream or index a recovered name, and nothing added it to the alias.
- **Fix.** `AliasCollisions` adds it, and keeps the alias's write index. The cost is that of frozen-1.
- **Tests.** `AliasMergeTest`, and `system-tests/cases/catalog/promise_12_index_of_tail_stays_out_of_alias.py`
