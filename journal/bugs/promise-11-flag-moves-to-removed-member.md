# promise-11: one leader moves `is_write_index` to a member that the other removes, and writes get 400

Status: fixed

- **Found by** a model that read the merge rules after [connector-10](connector-10-two-swaps-stop-alias-writes.md), and then shown on real processes. Kind: events refused for good.
- **Cause.** The old member's `false` and the new member's removal are changes of different keys, so the merge kept both.
- **Fix.** That of connector-10: the side whose write index is still a member keeps it. If a merged deletion removes the write index, the member with the latest change takes over.
- **Tests.** `AliasMergeTest`, and `system-tests/cases/catalog/promise_11_flag_moves_to_removed_member.py`
