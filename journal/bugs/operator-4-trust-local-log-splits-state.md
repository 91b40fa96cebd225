# operator-4: `_trust_local_log` splits the controllers' state

Status: fixed

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: operator action.

## Promises

- `_trust_local_log` revives a cluster whose majority lost its Raft files.
- An acknowledged write survives any failover in the leader cluster.

## How it shows

A lagging survivor and an empty controller are revived while the third is down. This needs the call on both. 500 events go to a new index,
and the third returns with its disk. Health is green and the logs end at the same index. Once the third leads, the index gets 404 on one
node for 25 s, while two count 500. The run did not show the files being deleted on all nodes.

## Cause

VoteGuard.trustDisk lets the revived group reuse the abandoned history's terms and indices, and nothing resets the returning controller's
snapshot. MetadataStateMachine.applyTransaction silently skips entries with another base version.

## Fix

A leader that is elected with a trusted vote stores a `RaftRevival` with its last entry before it sends anything, and every Raft request carries it
(`RaftIdentities`). A controller whose log does not exceed that entry joins the revival. Any other moves its files to `raft-abandoned-*` when the leader reaches
it. Until then its log counts as empty in polls, and its requests are refused, so it cannot be elected over the revived history either.

## Same mistake

store-5 is the same mistake between a controller and a node.

## Rejected

A new id at the time of the call. The call may go to an empty or lagging controller, whose id would then displace the best log.

## Cost

Revivals are recorded from feature level 3 on. After `_trust_local_log`, a controller with a longer log than the winner's copies the metadata again, even
if its surplus was uncommitted.

## Test

`ControllerRepairTest.controllerThatReturnsAfterARevivalCopiesTheRevivedMetadata`, and `system-tests/cases/operator/operator_4_trust_local_log_splits_state.py`.
