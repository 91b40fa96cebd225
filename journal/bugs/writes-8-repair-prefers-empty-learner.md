# writes-8: accept_data_loss elects an empty learner and resets a search replica that held every write

Status: fixed

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: operator action.

## Promises

- `accept_data_loss` starts a shard with the operations before the first lost one, also after `_remove` of a majority; followers' writes merge back.

## How it shows

A sole voter is drained and dies before its learner has copied anything. After `_remove`, the search replica still counts all 200 documents.
After `_repair?accept_data_loss=true` every copy has 0 of them. Without the learner all 200 stay.

## Cause

`ShardRepairs.dropRemovedVoters` takes the first non-empty list of voters, learners and search replicas, and compares no logs.

## Fix

Under `accept_data_loss` the winner of the election first asks every copy of the shard for committed records at its own committed end
(`RecordCollector`), until none has more. The request names the digest there, so a copy of a replaced history adds nothing. The election also
waits for the vote of every live voter, and takes the best log even if the candidate covers a majority.

When voters are dropped, a live learner becomes a voter, because it may hold acknowledged records that it does not know to be committed. The
request is refused while a node with a copy is down and not removed, and the voter set does not change until the repair has finished.

## Rejected

*Making every copy a voter.* A search replica knows no terms, so an election cannot tell its longer log from a replaced history, and caps
it at the stored commit.

## Same mistake

A live voter with a short log, or with an empty disk, also displaced a search replica. The same step fixes both.

## Cost

A new request, `REPAIR_FETCH`, from feature level 3 on. A repair that accepts a loss waits for every node with a copy.

## Test

`ScriptedRepairTest.laggingSurvivorTakesTheRecordsOfASearchReplica`, `DamageRepairTest.acceptedLossKeepsWhatASearchReplicaHolds`, and
`system-tests/cases/writes/writes_8_repair_prefers_empty_learner.py` for the learner.
