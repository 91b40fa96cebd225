# audit-6: a follower with a restricted certificate stays stale after `accept_loss`

Status: fixed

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

## Fix

The leader tells a follower that its scope is limited. Once the leader is complete, such a follower may discard what it holds of each epoch whose outcome is
`LOSS_ACCEPTED` (`AbandonedTails`). Its rebuild then needs only the marks of the other epochs, and it removes the indices that no leader has listed since.

Rejected: `_repair?accept_data_loss=true` as the consent, which ends before a failed rebuild is retried; and setting the copy aside as damaged, whose files are
deleted once the replacement has caught up.

## Cost

`accept_loss` also gave up the writes that only a restricted follower holds. Since [identity-2](identity-2-restricted-follower-discards-only-copy.md), that needs the call on the follower too. One catalog field, from feature level 3 on.

## Same mistake

`CatalogMirror` also kept the indices and generations that the successor never had. Their staleness was unbounded, and `mirrorStream` listed those
generations before all others, as in 7, 8, 1, 2.

## Test

`AbandonedTailsTest`, and `system-tests/cases/security/audit_6_restricted_follower_stays_stale.py`
