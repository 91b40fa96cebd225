# writes-8: accept_data_loss elects an empty learner and resets a search replica that held every write

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: operator action.

## Promises

- `accept_data_loss` starts a shard with the operations before the first lost one, also after `_remove` of a majority; followers' writes merge back.

## How it shows

A sole voter is drained and dies before its learner has copied anything. After `_remove`, the search replica still counts all 200 documents.
After `_repair?accept_data_loss=true` every copy has 0 of them. Without the learner all 200 stay.

## Cause

`ShardRepairs.dropRemovedVoters` takes the first non-empty list of voters, learners and search replicas, and compares no logs.

## Proposed fix, untested

Let every live copy, of any role, take part in the repair's election, so that the most recent log wins; the reconciler then restores the
roles. The election must wait for all of them, since a majority of empty copies could otherwise win.

## Same mistake

`ShardRepairs.startRepairs` considers no search replica while a voter is alive, however short that voter's log is.

## Test

`system-tests/cases/writes/writes_8_repair_prefers_empty_learner.py`
