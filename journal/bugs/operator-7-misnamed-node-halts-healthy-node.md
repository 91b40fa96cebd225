# operator-7: a misnamed node halts the healthy node of that name

Status: fixed

Found by a model tester at commit 034bf420. Kind: crash. Trigger: operator action.

## Promises

- An unknown, duplicate or invalid configuration key stops the node and is named.

## How it shows

Home-2 restarts on its own disk as `home-1`. Both exit with 70, and 0 of 10 later writes are acknowledged.

## Cause

DataNode.start registers before BootRecord.checkSuccessor runs. The healthy node then fails BootRecord.checkRegistered.

## Fix

`DiskIdentity` reads the boot record before the transport and Raft start, and refuses another `node_name` or a later feature level. `Nodes.register`
refuses another cluster's disk without a change.

## Same mistake

A registration from another address now waits while the node of that name counts as alive, so an empty or cloned disk displaces nobody.

## Cost

A node that restarts at a new address joins up to 2 s later.

## Test

`MetadataRollbacksTest.foreignDiskOrSecondProcessDoesNotDisplaceANode`, `DiskIdentityTest`, and `system-tests/cases/operator/operator_7_misnamed_node_halts_healthy_node.py`.
