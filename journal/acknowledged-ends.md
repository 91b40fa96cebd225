# Telling a volume snapshot from a power loss

## Problem

Voters that return from volume snapshots are, byte for byte, voters that have lost power. Only a witness on another machine can tell, and
[rollback-3](bugs/rollback-3-data-node-returns-from-snapshot.md) showed that the controllers were one and did not use it. A needless quarantine stops a shard until an operator acts, so the rule may miss a loss but must never invent one.

## Options

These were compared by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Commit each shard's end to Raft periodically | It would survive the Raft leader, but costs an entry per interval for as long as anything is written. Snapshots that include the controllers undo it too |
| Send the ends with the heartbeats | It shortens the unwitnessed interval from 1 s to 0.1 s, and adds a second path beside the survey, which already carries the changed ends |
| Let the candidate ask the Raft leader | All shards share one new incarnation, so a candidate can win before its own report is applied. It would need a further answer per shard, and a change of the Raft leader would end a quarantine |
| Copy the last sample into the placement when its term ends | Chosen. Every election follows such a change, so the candidate has the end without a request, no Raft entry is added, and the quarantine survives restarts |

## Why it invents no loss

The sample is an active primary's applied end, so a majority has synced those records. Compaction keeps sequence numbers. Each case in which a log may become shorter voids the end:

| Case | Rule |
|---|---|
| A follower's rollback, rebuild or election | Its primary reports no end, and the placement drops its own when the index begins to follow |
| `accept_data_loss` | The placement drops it. Only a sample of the term that is ending is copied, so an earlier one cannot return |
| A restore of the cluster | The end names the cluster's UUID, which a restore changes |
| A deleted index that returns with its UUID | The end names the placement's `created_version` |
| A frozen generation | It has its recorded logs. The end is dropped, so that frozen placements still share their outlines |
| A controller of 0.4.0, which would keep the field through all of these | `Capability.ACKNOWLEDGED_ENDS` |

The check follows the download of the stored commit, so uploaded writes return unaided.

## Cost

About 30 bytes in each sample of a changed shard, and in each unfrozen placement that has had a second term. One lookup in each change of a placement, and nothing per event or per idle copy.
