# journal-14: reads claim to be complete after restores, `force` or `accept_loss`

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: wrong answer. Trigger: operator action.

## Promises

- While the leader may lack acknowledged writes, every read reports `incomplete`, and `max_staleness` gets 503 without `allow_incomplete`.
- A `max_staleness=T` read holds every write acknowledged more than T before it, or gets 503.
- A follower whose history is gone reports stale, refuses reads that promise freshness, and never serves a silent gap.

## How it shows

By reading. A complete read may lack (a) a write lost in an undetected or second restore, (b) what an excluded member writes after
`accept_loss`, (c) a forced leader's writes, on the group's side, and (d) a follower's writes, on a cluster restored from before it had one.

## Cause

CompletenessMonitor waits only for the members and epochs that the leader's own state names.

## Proposed fix, untested

None for (a) to (c) while the clusters cannot reach each other. For (d), keep the member list in the object store beside the boot marker.

## Same mistake

journal-25.
