# connector-8: a merge applies half of an alias swap, and a write then creates an index that hides the alias

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes. Kind: wrong answer.
- **How it showed.** The isolated leader created `orders-2` and moved the alias `orders` to it. During the merge the alias did not exist, so a write created the index `orders`, which took all later writes, also with `require_alias`.
- **Cause.** The first step of a report applied the removal of the old member, and skipped the addition until the adoption of its index, a later transaction.
- **Fix.** An alias with a change that awaits an adoption gets none of its changes until then, nor does an alias that the same request changed. Its writes wait and create nothing, and a change of it gets 503 (`PendingAliases`). An index that hides an alias no longer meets `require_alias`.
  See [the rules for names](../names-in-writes-and-merges.md).
- **Cost.** Those writes wait for the member's catalog. If that member is lost between the two steps, they get 503 until it returns or its loss is accepted.
- **Tests.** `AliasMergeTest`, and `system-tests/cases/catalog/connector_8_merge_splits_alias_swap.py`
