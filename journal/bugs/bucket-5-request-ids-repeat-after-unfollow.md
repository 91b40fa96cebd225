# bucket-5: in an unfollowed index, a retried write is taken for one of the leader's and acknowledged without being stored

Status: fixed

Found by a model tester of the operator's tools. Kind: lost data. Trigger: `unfollow`, and then a failover of a primary.

## Promises

- A 200 or 201 means that the write is on a majority of its shard's copies.
- `unfollow` makes a target local and writable for good.

## How it shows

Write to an index on the leader, and unfollow it on the follower. Pause the node of its primary there, and write two new documents. Both get
201, with the `_seq_no` of the leader's documents, and both get 404 afterwards. Without the pause both are stored.

## Cause

Every cluster numbers its sessions from 1, so two clusters use the same request ids. `RetryDetector.findOriginal` tells their records apart by
the epoch, but a follower writes its local indices in its leader's epoch. A coordinator that has had no response from the shard scans from the
stored commit or the compaction point, which precedes the leader's records.

## Fix

That of [bucket-3](bucket-3-request-ids-repeat-after-restore.md): request numbers start at a random value.

## Same mistake

It covers the records that a forming group appends unchanged.

## Cost

See bucket-3.

## Test

`system-tests/cases/objects/bucket_5_request_ids_repeat_after_unfollow.py`
