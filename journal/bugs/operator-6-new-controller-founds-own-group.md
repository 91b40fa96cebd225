# operator-6: a new controller founds its own Raft group

Status: fixed

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: operator action.

## Promises

- Controllers can be added, removed, readdressed or started empty, and one restarted cleanly while another is down.

## How it shows

Grow from one controller to three, with all three listed in the first new one's file. Both new nodes end in a group with another UUID, and
only the original controller replicates. Listing only the existing ones and the node itself is the control.

## Cause

MetadataNode.answerHeartbeat on a data node returns an empty status. RaftSupervisor.discoverGroup takes that for a first-release controller
and uses the configured group.

## Fix

`RaftSupervisor.discoverGroup` prefers an answer that names a group, and ignores a data node's, which is empty. A controller of the first release always names its log's end.

## Same mistake

None found.

## Cost

None.

## Test

`ControllerRepairTest.newControllerIgnoresTheAnswerOfADataNode`, and `system-tests/cases/operator/operator_6_new_controller_founds_own_group.py`.
