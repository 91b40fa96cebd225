# audit-3: an elected leader resolves a catalog request before it has merged the acknowledged changes

Status: fixed

Found by a model tester of recorded histories with security on. Kind: false acknowledgement, a gap in the fix of
[writes-1](writes-1-write-into-deleted-index.md). Trigger: a catalog request reaches a successor that was cut off, between its election and its first write lease.

## Promises

- In a group, a change of aliases, templates and keys is acknowledged once a majority holds it, and an elected leader merges those changes first.
- A catalog request changes all its targets or none.

## How it shows

Home and west hold acknowledged changes that east lacks, and east is elected.

| Request to east | Answer | Afterwards |
|---|---|---|
| Remove an alias from `orders-*` and add it to `orders-3` | 200 | The alias has two targets |
| Revoke a key | 404 | The key is valid |
| Delete the templates `draft-*` | 200 | `draft-1` exists |
| Write to a plain index whose deletion was acknowledged | 404 | Nothing is stored, although such a write creates the index |

## Cause

`CatalogGate.admitRequest` runs a Raft barrier, which covers only this cluster's changes. The endpoint then resolves its targets in the catalog from before
the merge. `Leadership.checkCatalogWritable` blocks the command, and `MetadataNode` repeats it unchanged after the merge. A refusal, and a request
that selects nothing, are answered without reaching that check.

## Fix

That of [audit-2](audit-2-elected-leader-accepts-revoked-key.md): the gate holds the request until the write lease, and runs the Raft barrier after that.

## Same mistake

A former leader that is cut off answers 503 to such requests from the end of its lease.

## Cost

On a group's leader without the write lease, changes of settings and mappings now get 503 after 20 s and are not applied.

## Test

`system-tests/cases/security/audit_3_catalog_request_before_merge.py`
