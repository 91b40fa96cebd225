# ledger-4: two empty controllers elect an outdated log without `_trust_local_log`

Status: fixed

Found by a model tester of recorded histories. Kind: lost data, unreported. Trigger: a controller without a Raft snapshot crashes, and the other two then lose their disks.
A controller has no snapshot before its first clean stop or its 4,096th entry. 034bf420 has the bug too.

## Promise

A cluster whose majority has lost its Raft files waits for `_trust_local_log?accept_data_loss=true`. Health is not green while acknowledged writes may be missing.

## How it shows

All three start, and nobody sends a call. The cluster runs with the survivor's outdated catalog: an index with 100 acknowledged events gets 404, and health is green.
If the survivor was stopped cleanly, the cluster waits, and the operator can still restore a disk or promote a follower.

## Cause

`VoteGuard.maySupport` lets an empty controller vote for the survivor. The wait rests on Ratis alone, which ignores
the vote of an empty log only if the candidate knows of a committed entry. `RaftMember` does not persist the commit index, so after a restart only a snapshot shows one.

No revival is recorded for such an election, as in [ledger-3](ledger-3-running-survivor-records-no-revival.md).

## Fix

A candidate whose disk names a cluster UUID has seen a commit. It ignores the votes of empty logs until `_trust_local_log` (`VoteGuard.mayCountVote`).
A crash during a cluster's first start needs no operator: the UUID is stored only after a commit, when a majority has logs.

## Cost

Of two controllers, one that has lost its disk now always needs the call to the other, as it did if the other had a snapshot.
A survivor that crashed before it applied the cluster's first entry or registered is like an empty controller, and is not protected.

## Test

`EmptyMajorityTest.survivorWithoutASnapshotWaitsForTheOperator`, and `system-tests/cases/operator/ledger_4_empty_controllers_elect_outdated_log.py`.
