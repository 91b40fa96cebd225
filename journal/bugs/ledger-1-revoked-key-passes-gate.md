# ledger-1: an elected leader deletes and stores documents with a revoked key

Status: open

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

## Proposed fix, untested

Check the key again before each local write if the epoch has changed since the admission, or the write lease was missing then. Wait for that lease first.
Refusing such a write with 503 would do too, except in a switchover.

## Test

`system-tests/cases/security/ledger_1_revoked_key_passes_gate.py`
