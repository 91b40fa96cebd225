# connector-10: if both leaders moved an alias without the flag, all writes to it get 400 after the merge

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes. Kind: events refused for good.
- **How it showed.** Each leader moved `orders` to another index. The merge kept both members, and no write index.
- **Cause.** Members merge one by one, and only flagged ones were ordered by their origins.
- **Fix.** If a merge gives an alias a state that neither side had, the later of their write indices gets `is_write_index` (`MergedWriteTargets`). See [the rules for names](../names-in-writes-and-merges.md).
- **Same mistake.** [promise-11](promise-11-flag-moves-to-removed-member.md); a former member whose deletion the successor voided; and a flag that had lost in a merge, which made the next move of the flag fail with 400. A user's change of the alias now unsets such a flag.
- **Cost.** A merge can set a flag that no user set.
- **Tests.** `AliasMergeTest`, and `system-tests/cases/catalog/connector_10_two_swaps_stop_alias_writes.py`
