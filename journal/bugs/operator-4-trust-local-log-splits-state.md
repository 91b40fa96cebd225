# operator-4: `_trust_local_log` splits the controllers' state

Status: open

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

## Proposed fix, untested

Give a revived history a new id. A controller with the old id sets its Raft files aside and copies the metadata. A higher term alone is not
enough: with different terms the third stayed at index 17 of 43, with green health.

## Same mistake

StateReplica.fetchFrom identifies a state by its version alone.

## Test

`system-tests/cases/operator/operator_4_trust_local_log_splits_state.py`
