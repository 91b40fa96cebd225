# catalog-9: after the promotion of a follower that once skipped an index, every failback is refused

Status: open

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: ordinary fault.

## Promises

- A switchover loses and reorders no write.
- A switchover to a paused, stale or (after 20 s) lagging successor gets 503, and the leader resumes 3 s later.

## How it shows

East follows only `ev-*`; home creates and deletes `scratch`. After a failover, home follows everything with no lag, but 3 of 3 `promote`
calls get 503 "an index is paused or a shard is stale".

## Cause

A promoted follower keeps `catalog.partial`; `CatalogAdoption.mergeMarks` clears it only in a group. `CatalogMirror.applyUpdate` copies the
flag to every follower, and `Controller.isBehind` refuses a partial successor. Once all followers have the flag, a group cannot clear it
either.

## Proposed fix, untested

With catalog-8, clear `partial` without a group too, once a whole member's catalog is merged. Keep "this cluster skipped an index of its
leader" apart from the inherited flag, and let `isBehind` use only the former; that also covers `accept_loss` and clusters that are already
in this state.

## Same mistake

A follower stays `partial` after the leader has deleted the skipped index, until its next snapshot. The 503 does not name skipped indices as
a cause.

## Test

`system-tests/cases/catalog/catalog_9_failback_refused.py`
