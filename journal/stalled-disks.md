# Reporting a stalled disk

## Problem

With the log's fsync hung on two of three nodes, every write failed for 40 s while `/_failover/writable` answered 200 and health was
green. Both took a node that sent heartbeats for one that could log. The same rule also missed full disks on both backups, because it
looked only at the primary's.

## Options

| Option | Why it was or was not taken |
|---|---|
| A further disk level in the cluster state | It needs a Raft commit, which a hung disk can block too, and the first release does not know the value |
| Write a probe to each log | An idle node would fsync for ever |
| **A flag in the node's answer to the controller's survey** | Chosen. The survey already runs each second, and its results stay in memory |

A node sets the flag once one write or fsync has waited for 5 s. The controller runs no check while it waits for a commit, so its last result
expires after 10 s. An idle node's hung disk shows only after the first write to it. The flag moves no primary.

## Measurement

Three real nodes ran with a preloaded library that blocks fsync, once for the logs of two nodes and once for all files of all three.
Probes were 4 s apart. In both runs the endpoint answered 200 after 4 s and 503 after 8 s, with red health. Health was green again within
1.4 s of the release.
