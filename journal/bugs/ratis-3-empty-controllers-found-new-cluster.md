# ratis-3: four empty controllers of five found a new cluster beside the survivor

Status: fixed

Found by a model tester of the controllers. Kind: lost data. Trigger: four of five controllers lose their disks. One starts while the survivor
answers, and the other three while it is paused.

## Promise

A cluster whose majority has lost its Raft files waits for `_trust_local_log`, which revives it.

## How it shows

Without a call, the four run an empty cluster with a new UUID, and an existing index gets 404. The survivor resumes and exits with status 70, as in
[ratis-1](ratis-1-foreign-leader-stops-healthy-nodes.md). `_trust_local_log` revives nothing.

## Cause

Founding needs an answer from every controller, but `RaftSupervisor.discoverGroup` also takes the group from a peer whose own log is empty. The three
later controllers complete their polls with empty logs alone. Only the first has heard the survivor, and they do not need its vote.

## Fix

A poll that has seen only empty logs, the local one included, is complete only once every member has answered. That also holds after a restart, and needs
no stored flag.

Cost: the first election of five controllers waits until each voter has heard all the others. `VoteGuardTest.pollOfEmptyLogsRequiresEveryMember` covers the rule.

## Test

`system-tests/cases/operator/ratis_3_empty_controllers_found_new_cluster.py`
