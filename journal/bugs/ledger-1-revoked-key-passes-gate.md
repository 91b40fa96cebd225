# ledger-1: an elected leader deletes and stores documents with a revoked key

Status: fixed

Found by a model tester of recorded histories, while testing the fix of [audit-2](audit-2-elected-leader-accepts-revoked-key.md). Kind: access.
Trigger: a key is revoked while the successor is cut off from the leader, and the leader then fails. 034bf420 has it too.

## Promise

A newly elected leader merges the changes of a majority before it takes writes, so it never acts on a revoked key.

## How it shows

| Request with the revoked key | Arrives | Result |
|---|---|---|
| `_delete_by_query?allow_incomplete=true&max_staleness=5m` | Between the election and the first write lease | 200, and every match is deleted |
| A bulk that also deletes from an unknown index | Up to 10 s before that lease, also while the cluster still follows | 201 for its other items |

## Cause

A request is authorized again only if `CatalogGate` has held it. These two pass the gate, and wait for the merge afterwards with the older grants:

- `CatalogGate.admitRequest` holds `Privilege.WRITE`, but `_delete_by_query` has `READ_AND_WRITE`.
- The gate is open on a follower. `LeaderForwarder.waitForUnknownTargets` then waits until the catalog is current, and the bulk runs locally.

By reading, `ForwardedWrite.writeRefusedItemsLocally` also runs items on a new leader that were authorized on the follower.

## Fix

`LeaderForwarder.writeIfAuthorized` precedes each local run of a client's items, also each batch of `_delete_by_query`. It waits for the leases,
checks the credential again, and gives a refusal to each item. Cost: one more hash of the key per run.

Left, by reading: a run that has begun on a follower is not checked again. It could reach the promoted cluster's indices if a local index or the
controller stalls it throughout the election. Until then that follower accepts the key anyway, as security.md states.

## Test

`WriteCoordinatorTest.credentialIsCheckedAgainOnceTheLeaseIsHeld` and
`system-tests/cases/security/ledger_1_revoked_key_passes_gate.py`
