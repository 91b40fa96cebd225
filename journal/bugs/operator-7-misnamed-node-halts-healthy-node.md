# operator-7: a misnamed node halts the healthy node of that name

Status: open

Found by a model tester at commit 034bf420. Kind: crash. Trigger: operator action.

## Promises

- An unknown, duplicate or invalid configuration key stops the node and is named.

## How it shows

Home-2 restarts on its own disk as `home-1`. Both exit with 70, and 0 of 10 later writes are acknowledged.

## Cause

DataNode.start registers before BootRecord.checkSuccessor runs. The healthy node then fails BootRecord.checkRegistered.

## Proposed fix, untested

Compare the boot record's name with `node_name` before the transport and Raft start. Let Nodes.register refuse a foreign cluster UUID.

## Same mistake

Nodes.register also lets an empty disk displace a live node at another address.

## Test

`system-tests/cases/operator/operator_7_misnamed_node_halts_healthy_node.py`
