# access-1: an elected leader runs `_delete_by_query` with a revoked key

Status: fixed

Found by a model tester of the fix of [audit-2](audit-2-elected-leader-accepts-revoked-key.md). 034bf420 has it too.

- Kind: access, and deleted data. Trigger: a key is revoked while the successor is cut off from the leader, and the leader then fails.
  The request needs `allow_incomplete=true` and a `max_staleness` that covers the partition. With the defaults it gets 503.
- Promise: a newly elected leader merges the changes of a majority before it takes writes, so it never acts on a revoked key (catalog.md).
- Shows: the revocation gets 200, since home and west hold it. East is elected. The requests that reach it before its merge of west's catalog get 200,
  and their documents are deleted: 13 of 20 in each of two runs.
- Cause: `CatalogGate.admitRequest` waits for the write lease only for `Privilege.WRITE`, and this route has `Privilege.READ_AND_WRITE`. The request is
  authorized with the older catalog, and its deletes then wait for the lease behind the gate.

## Fix

The gate holds `READ_AND_WRITE` as it holds `WRITE`, and the request is authorized again behind it. Cost: on a leader without the write lease, the wait
precedes the search.

## Test

`system-tests/cases/security/access_1_revoked_key_deletes_by_query.py`
