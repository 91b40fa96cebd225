# operator-3: a controller on another cluster's disk overwrites the catalog

Status: fixed

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: operator action.

## Promises

- An acknowledged write is stored on a majority of its shard's promotable copies.
- Controllers can be added, removed, readdressed or started empty, and one restarted cleanly while another is down.
- No unreadable file or log is deleted until another copy holds its operations or the loss is accepted.

## How it shows

A cluster boots with one disk from an equally named cluster that has a higher Raft term. The two healthy nodes exit with 70. With the right
disk back, nodes still exit with 70 or answer 503, and 0 of 500 events are readable.

## Cause

RaftDirectory derives the group UUID from names alone. VoteGuard.recordPeer takes the foreign log for the best one, so only it can be
elected.

## Fix

`raft/members` stores the cluster's original UUID, for which the boot record stands in until then. Probes and Raft requests carry it. An answer with
another UUID does not count for the poll or for the discovery of a group, and a request with one is refused. `Nodes.register` refuses the disk too.

## Same mistake

A snapshot installation skipped the term check of appends, and now has it. Within a cluster, the transport already refuses controller requests from another
cluster name. Between clusters, answers were checked by name, but `FailoverDriver` kept the addresses from a wrong cluster's answer and never returned to the seeds.

## Cost

A cluster that boots with a foreign disk waits until it is replaced. Peers of earlier releases send no UUID and are not checked.

## Test

`ControllerRepairTest.controllerOnAnotherClustersDiskReplacesNoLog`, and `system-tests/cases/operator/operator_3_foreign_disk_overwrites_catalog.py`.
