# drill-3: `accept_loss` after a restore makes reads complete while a follower's tail is still being merged

Status: fixed

Found by a model tester of the operator's tools, with the history checker. Kind: wrong answer. Trigger: operator action. 034bf420 has it too.

## Promises

- A `max_staleness=T` read holds every write acknowledged more than T before it, or gets 503.
- While the leader may lack acknowledged writes, every read reports `incomplete`.

## How it shows

A leader is restored, and gets `mark_restored` and then the `accept_loss` that the runbook requires. Its follower is reachable and is not in
`excluded_members`, but its tail has not been merged yet. `max_staleness` reads answer 200 with `incomplete: false`, and have 0 and then 3,400 of
4,000 documents. All of them return when the merge ends. The load test met this without a slow link, 45 s after `mark_restored`.

## Cause

`MemberReports.acceptLoss` waived the outstanding report of every member, also of one that grants. The same call is the only way to end the wait
for the restored leader's own epoch, which nobody can prove.

## Fix

- The first call only excludes. A member's exclusion ends when it grants, so reads stay `incomplete` until its report is merged.
- A second call waives those reports too. It is the way out of a merge that cannot progress, such as that of a shard without a primary.
- A [corrupt tail](../../docs/tail-recovery.md#what-happens-to-a-shard) is skipped once the loss is accepted, although reads may still be `incomplete`.
- A report that completes during the wait no longer revokes the accepted loss.
- In the first 3 s of an epoch, an exclusion does not clear `incomplete`, because a running member may not have granted yet.
  A member that takes longer is listed in `excluded_members` until it grants, and reads are complete without its writes in that time.

No format changes. Cost: reads stay `incomplete` for the length of the merge, and a stalled merge of a running member needs a second call.

## Test

- `system-tests/cases/operator/drill_3_accept_loss_during_merge.py`. It now sends the call once the follower is in the new epoch.
- `MembershipWithoutGroupTest`: `acceptedLossAwaitsAGrantingFollowerUntilItReportsOrTheCallIsRepeated` and
  `lossThatIsAcceptedAtTheStartOfAnEpochAwaitsTheFirstGrants`.
- `CompletenessMutationTest`, with the script `ACCEPTED_LOSS_BESIDE_TAIL`. The simulator used to waive every write that the leader lacked at the call, so it could not show this bug. It now waives one only if no region holds it,
  if all its holders are still excluded when the leader becomes complete, or after a repeated call. It takes the exclusions from the leader, so it does not check the wait of 3 s.
