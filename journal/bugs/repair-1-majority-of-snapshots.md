# repair-1: a majority of voters that returns from snapshots loses the later writes while health is green

Status: open

**This is a limit of the design.** A restored volume snapshot equals a power loss at that moment. The third voter, the followers and the store already reveal whatever they hold, and only a request to one of them before each acknowledgement would tell more.

Found by the model that fixed [journal-3](journal-3-snapshot-and-lost-disk-lose-writes.md), as what remains of it. Kind: lost data. Trigger: the restore of
a majority of a shard's disks.

## Promises

- A shard that may lack an acknowledged write is quarantined, and health is red.
- An acknowledged write survives any failover in the leader cluster.

## How it shows

With home-2 down, home-0 and home-1 acknowledge 100 documents after snapshots of their disks. Both return from the snapshots. The shard has 100 of
200 documents, complete and green.

## Why no fix is possible

No disk holds the writes, so they cannot be kept. Nor can the loss be noticed: every disk and the object store are, byte for byte, what a power loss at the time of the
snapshots would have left. A rule that stops this cluster also stops it after every power loss. The same holds for a shard's only voter.

The election begins an incarnation, so a follower that has the writes returns them. Where other evidence survives, see
[repair-2](repair-2-old-disk-of-only-voter.md).

## Fixed part

[disks-3](disks-3-file-copy-passes-for-restart.md) detects file copies, which leaves volume snapshots.

[rollback-1](rollback-1-unmarked-restore-behind-store.md) notices the restore of a majority of the controllers if the store has received an upload or its minutely position since
the snapshots. If the controllers were not restored, `Candidate` takes the uploaded writes from the commit that the catalog names.

The loss therefore goes unnoticed only for writes that were not uploaded. If the controllers were restored too, the snapshots must also be from the last 70 s, or the store must
be missing, down or restored with them. Only a store request before each acknowledgement would close that interval.

## What is reported

| Evidence | Report |
|---|---|
| Another cluster or the store knows a later boot, upload or write | The cluster counts as restored: health reports `restore`, and reads are `incomplete` |
| The disk is a file copy, or from before the node's last start | It counts as old, and a majority of such disks quarantines the shard |
| A client has the token of a lost write | Its read gets 503 |
| None, but no majority of the shard's logs is verified | The leading controller logs `election without a majority of verified logs`, with the call to send after a restore |

The last row is also the state after every power loss. To quarantine there would stop all shards after that one fault until an operator acts, and a health problem would be false nearly every time.
A volume's identity is no evidence: a revert in place keeps the device and the file system's UUID, while a move of an intact volume can change the device. A hypervisor's generation id covers only whole virtual machines on some platforms, and reading it would be a new feature.

## Test

`system-tests/cases/journal/repair_1_majority_of_snapshots.py`

## Review

A model that had not written the argument tried to refute it. It is refuted in two parts, both shown on real processes.

- A disk can hold the writes: a running search replica has them, and discards them ([repair-4](repair-4-search-replica-is-reset.md)).
- Not every rule also stops a power loss. With four nodes, only the node of a shard's single voter returned from a snapshot, while all controllers ran throughout. The shard had 100 of 200 documents, complete and green, although the writes were 20 s old.
  Uploads leave a window of up to 1,000,000 operations or 15 minutes. If primaries reported their committed ends in heartbeats, the Raft leader could quarantine an election below that end. A crash loses no acknowledged write, so it would never trigger that rule.

It stands for a restore that includes the controllers and leaves no copy with the writes. The log line is all that can be reported there, because a plain crash wrote the same line.
