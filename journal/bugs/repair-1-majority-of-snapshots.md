# repair-1: a majority of voters that returns from snapshots loses the later writes while health is green

Status: open

**This is a limit of the design.** A restored volume snapshot equals a power loss at that moment. The third voter, live search replicas, the leading controller, the followers and the store already reveal whatever they know, and only a request to one of them before each acknowledgement would tell more.

Found by the model that fixed [journal-3](journal-3-snapshot-and-lost-disk-lose-writes.md), as what remains of it. Kind: lost data. Trigger: the restore of
a majority of a shard's disks, whose nodes stopped together with the leading controller.

## Promises

- A shard that may lack an acknowledged write is quarantined, and health is red.
- An acknowledged write survives any failover in the leader cluster.

## How it shows

With home-2 down, home-0 and home-1 acknowledge 100 documents after snapshots of their disks. Both are also controllers, and return from the snapshots. The shard has 100 of
200 documents, complete and green.

## Why no fix is possible

No disk holds the writes, so they cannot be kept. Nor can the loss be noticed once the leading controller's memory is gone: every disk and the object store are, byte for byte, what a power loss at the time of the
snapshots would have left. A rule that stops this cluster also stops it after every power loss. The same holds for a shard's only voter.

The election begins an incarnation, so a follower that has the writes returns them. Where other evidence survives, see
[repair-2](repair-2-old-disk-of-only-voter.md).

## Fixed part

[disks-3](disks-3-file-copy-passes-for-restart.md) detects file copies, which leaves volume snapshots.

[rollback-1](rollback-1-unmarked-restore-behind-store.md) notices the restore of a majority of the controllers if the store has received an upload or its minutely position since
the snapshots. If the controllers were not restored, `Candidate` takes the uploaded writes from the commit that the catalog names.

[rollback-3](rollback-3-data-node-returns-from-snapshot.md) quarantines the shard if the leading controller has sampled a later end, and [repair-4](repair-4-search-replica-is-reset.md) takes the writes from a live search replica or learner.

The loss therefore goes unnoticed only for writes that were not uploaded, that no live copy holds, and of which the controllers know nothing:

- The controllers were restored too. The snapshots must then be from the last 70 s, or the store must be missing, down or restored with them. Only a store request before each acknowledgement would close that interval.
- The snapshots lack only the writes since the last sample, about one second's. Only a request to the controllers before each acknowledgement would close that interval.
- The leading controller stopped between the primary's last sample and the end of its term, as when both run on one node. Unlike the other two, this case could be narrowed, by [committing the ends periodically](../acknowledged-ends.md#options)
  or by sending them to every controller. Neither is built.

A search replica that is down or still starting during such an election is reset. To wait for it would stop its shard after every crash.

## What is reported

| Evidence | Report |
|---|---|
| Another cluster or the store knows a later boot, upload or write | The cluster counts as restored: health reports `restore`, and reads are `incomplete` |
| The disk is a file copy, or from before the node's last start | It counts as old, and a majority of such disks quarantines the shard |
| The leading controller has sampled a later end | The shard is quarantined |
| A client has the token of a lost write | Its read gets 503 |
| None, but no majority of the shard's logs is verified | The leading controller logs `election without a majority of verified logs`, with the call to send after a restore |

The last row is also the state after every power loss. To quarantine there would stop all shards after that one fault until an operator acts, and a health problem would be false nearly every time.
A volume's identity is no evidence: a revert in place keeps the device and the file system's UUID, while a move of an intact volume can change the device. A hypervisor's generation id covers only whole virtual machines on some platforms, and reading it would be a new feature.

## Test

`system-tests/cases/journal/repair_1_majority_of_snapshots.py`

## Review

A model that had not written the argument refuted its first form in two parts, both on real processes: a running search replica can hold the writes, and a rule that uses the Raft leader's memory stops no power loss. Those parts are repair-4 and rollback-3.
It found that the argument stands for a restore that includes the controllers and leaves no copy with the writes. The log line is all that can be reported there, because a plain crash wrote the same line.
