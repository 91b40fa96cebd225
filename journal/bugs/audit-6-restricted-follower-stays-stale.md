# audit-6: a follower with a restricted certificate stays stale after `accept_loss`

Status: open

Found by a model tester of recorded histories with security on. Kind: outage without an end. Trigger: the leader's region is lost for good, and a
follower with a restricted certificate holds a write that the successor lacks. Reads report `stale`.

## Promises

- A stale copy serves its prefix and rebuilds.
- One `accept_loss` clears `incomplete`.

## How it shows

After the failover and `accept_loss`, the follower's copy takes no further write or deletion, and stays `stale` and `incomplete`. It retries its rebuild without
a bound: "the copy holds operations that the leader has not merged yet". For a stream, one such generation fails every `max_staleness` read.
On the follower, `accept_loss` gets 403, and `_repair?accept_data_loss=true` gets 200 and changes nothing. If the former leader returns, the copy recovers.

## Cause

`Rebuild` replaces a diverged copy only if the leader's marks cover the copy's. A leader never takes the tail of a restricted follower, so with the former
leader gone they never do.

## Proposed fix, untested

Once the leader is complete, let a restricted follower set its tail aside and rebuild, or let `_repair?accept_data_loss=true` do that.

The outcome `LOSS_ACCEPTED` of an `EpochRecord` could be the consent: it is durable, and followers already copy it. The leader would also have to tell a
follower that its scope is limited. That change was begun and not finished.

The tail may be the only copy of acknowledged writes, and a reading of the code shows what a fix must solve first:

- Three checks protect the tail: `Rollback.plan`, `UploadPlan.checkImport` and `Rebuild.installUnlessTailIsLost`. All must get the same consent.
- `accepts_data_loss` ends with `repair_finished`, which the primary reports as soon as it is active. A failed rebuild is retried later, so the consent
  must last longer. It must also be a separate one: on other followers, the repair of a damaged shard must not drop a tail that the leader will still merge.
- Setting the copy aside as damaged keeps nothing: `CopyFailurePolicy.isRepaired` deletes those files once the replacement has caught up.

## Same mistake

`CatalogMirror` also keeps the indices and generations that the successor never had. Their staleness is unbounded, and `mirrorStream` lists those
generations before all others, as in 7, 8, 1, 2.

## Test

`system-tests/cases/security/audit_6_restricted_follower_stays_stale.py`
