# clients-6: `NAME-recovered-...` matches key patterns that `NAME` does not

Status: open

Found by a model tester at commit 034bf420. Kind: security. Trigger: ordinary fault.

## Promises

- Each privilege allows only what is listed: `create_doc` cannot replace, update or delete, and `_delete_by_query` needs `read` too.
- Wildcards skip forbidden names, concrete ones get 403, and changes that name no index need `*`.
- Indices that only another cluster has are adopted; colliding ones merge by id or become `NAME-recovered-...`.

## How it shows

Two leaders create `payroll` with different shard counts, and the merge renames one to `payroll-recovered-UUID-e1`. A key for `payroll-*`
gets 403 on `payroll`, but reads and deletes the renamed index's document. A key for exactly `payroll` gets 403 on it.

## Cause

`Names.formatRecoveredName` appends to the name, and privileges are matched against the new name (`ClusterState.getAccessName`).

## Proposed fix, untested

Match privileges and follow scopes against the original name. Traps: `getAccessName` is also the catalog's key in `IndexAdoption`,
`PendingDeletions` and `CatalogChanges`, so do not change it for them; a pattern that spells out the recovered name should still grant it.

## Same mistake

`FollowScope.includesName`, and recovered streams.

## Test

`system-tests/cases/clients/clients_6_recovered_name_widens_access.py`
