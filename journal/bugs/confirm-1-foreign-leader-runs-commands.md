# confirm-1: commands name no cluster, so another cluster's leader still stops a restarted node

Status: fixed

Found by a model tester of the fix of [ratis-1](ratis-1-foreign-leader-stops-healthy-nodes.md). Kind: crash. Trigger: that of ratis-1, and the restart of a healthy node.
The script was not run on 034bf420.

## How it shows

The restarted node sends its registration to the other cluster's leader, and exits with status 70. By reading, that leader could also run a catalog change. The script
did not show that.

## Cause

The leader checked `CommandRequest.sender_cluster`, but no sender set it.

## Fix

`MetadataNode.sendWithRetries` sets the field. No cost beyond that of ratis-1.

## Test

`system-tests/cases/operator/confirm_1_foreign_leader_runs_commands.py`
