# bucket-3: after a restore, a retried write is taken for an older request and acknowledged without being stored

Status: fixed

Found by a model tester of the operator's tools. Kind: lost data. Trigger: a restore without `mark_restored`, and then a failover of a primary.

## Promises

- A 200 or 201 means that the write is on a majority of its shard's copies, and it survives any failover in the leader cluster.

## How it shows

Back up the leader, restart its nodes one at a time, and write. Restore the backup, which passes for a restart. The follower returns every
write, and health is green. Pause the primary's node and write two new documents. Both get 201, with the `_seq_no` of documents from before the
restore, and both get 404 afterwards. With `mark_restored` both are stored.

## Cause

A `RequestId` is a session id and a counter. `Nodes.register` takes session ids from a counter in the catalog, which the restore rolls back,
and the request counter starts at 0 in each process. The follower's tail is appended unchanged, with its request ids and in the same epoch.
`RetryDetector.findOriginal` compares only the id and the epoch. A coordinator that has had no response from the shard in this incarnation
scans from the stored commit, which precedes the tail.

## Fix

Each process starts its request numbers at a random value below 2^55. That also separates new requests from the records that are already stored.

## Same mistake

bucket-5, and `_trust_local_log`, are fixed with it, since no request id depends on the session counter alone.

## Cost

About 6 more bytes per record, which holds all of a bulk's items for one shard.

## Test

`system-tests/cases/objects/bucket_3_request_ids_repeat_after_restore.py`

`CoordinatorStateTest.processesWithTheSameSessionIdUseDifferentRequestIds` covers the rule.
