# Majority replication without control entries

## Problem

A write is saved once a majority of a shard's promotable copies has it, and a slow copy must not set
the latency. Elasticsearch waits for every in-sync copy, which lets it promote any of them without
comparing logs. A majority rule loses that: after a failure the copies differ, and only some hold
every acknowledged write. With 25,000 shards, most of them idle, a shard cannot have its own timers.

## Options

| Option | Why not |
|---|---|
| Wait for all in-sync copies | OpenSearch answers no bulk while one replica is paused, and the set can shrink to one copy |
| One Ratis group per shard | A thread, a log file and heartbeats per shard. In the component measurements 100 files synced in parallel had a p99 of 13-26 ms, one file 0.8-7.8 ms |
| Raft's log, with no-op and membership entries | Positions and sequence numbers differ, so every copy needs a map between them, and a follower region's log cannot be the leader's bytes |
| **Position = sequence number, with a list of (term, first sequence number)** | Chosen. Kafka's leader epochs and Neon's safekeepers use the same idea |

These were compared by reasoning and by the component measurements; only the last was built.

## The design

- An entry of the term list acts as Raft's no-op. A backup's last term becomes the new term when its
  log reaches the term's first sequence number. Inherited records commit only once a majority is there.
- The controller names a candidate and raises the term. It does not compare logs. A backup that sees
  the term subscribes to the candidate, and that subscription is its vote. The candidate wins or
  nominates the better voter. One message therefore does the fencing, the voting and the truncation.
- A promise costs no fsync. A node takes part only after a linearizable registration, so after a
  restart it sees a term at least as high as any it saw before.
- Acknowledgements are per frame, not per shard: "frame 812 is durable" covers all 80 or so shards
  that a bulk touches on one node, in 3 bytes. This is safe only because an unsubscribe precedes later
  acknowledgements in the same ordered stream, and a gap in either direction ends the session.
- Backups, learners, search replicas and follower primaries share this code. They differ in whether
  they get uncommitted records and in who commits.

## Old and empty disks

A record of each node's durable position would always lag, so it cannot detect a rollback within the
last boot. Every unclean restart therefore abstains until a current primary has caught the copy up,
and the position is not recorded at all. A clean shutdown writes the log end of each copy, and the
controller confirms that the disk belongs to the node's latest boot.

The cost: if two of three nodes crash and only one returns, the shard waits for the other, or for an
operator to remove it. Plain Raft would continue, and would lose data if the returning disk were old.

## Cases that the first design missed

- A copy bootstrapped from the store knows no terms, so by (last term, end) it loses to a shorter log.
  Candidates must also reach its committed end.
- A follower primary that rebuilds after a divergence cannot hold a new election: its backups still
  have the longer, refused history and would win it. It leads on without one.
- Both rules together lost committed records (seed 1094608 at 68f96b46). A follower's shard had replaced a history of 196
  operations with one of 158. A voter that had missed this returned, and won by its committed end. Had the cluster been promoted
  meanwhile, acknowledged writes would have gone. The first guess blamed that voter's old disk, but an outage suffices. Now a
  committed end counts only from the latest term, or from a log whose term says nothing about its age; a bootstrapped one counts
  up to the stored commit. A replacement that is not longer also needs a new term, or the old logs would win by their ends.
  A generation number on each copy would be exact, but a downloaded copy and a damaged log have nowhere to keep it.
- An ordinary election reused origins (seed 2078660 at 68f96b46). The successor logged a new record at the sequence number of the
  former primary's uncommitted one, in the same incarnation. A backup from before the election then committed the old record, and
  the marks could not tell the two apart. Dropping a minority's records after a restore would remove the protection against one old
  disk, and an incarnation for each handover would grow every shard's marks. A winner now asks for one only if it lacks the former primary's log.
- An index that was deleted and followed again started at term 1. A node that had missed both changes still led the old term 1
  (seed 2098717). Every added index but a stream's new write index now starts at the state's version.
- Nominating the best of all votes would return a handed-over primary role to the old primary, whose
  uncommitted tail is the longest. A candidate wins if any majority is no better than it.
- After a follower's primary has rolled back and recorded its commit, an election can pick a backup that
  still has the old log. The others rebuilt from the commit and were refused again, without end, in about
  one simulated run in 300. Making the winner adopt the commit could discard committed records that it has
  not applied yet. A winner that cannot activate therefore discards a commit that is no prefix of its log.

## Roles and one entry point

A copy's role used to be the combination of six fields, and idle copies were correct only if 14 call
sites activated them first. Roles are now sealed types with one transition table, and `handleEvent` is the
only way to activate a copy. Rebuilding was considered as a role, but a follower's primary stays the active
primary during one, so it would have doubled the table.

The rename that installs a rebuilt copy used to run on the replication thread, so that it could not race
with a cancellation. It now runs on a worker, in a phase that cannot be cancelled. The old copy neither votes
nor takes records in that phase, which makes it equivalent to an installation just before any event that
arrives meanwhile.

## Probes under overload

With 67,200 shards on one node, all active after a restart, answering one probe took over 30 ms. Probes arrive at
a fixed rate, so they queued, and the followers' staleness reached 141 s. Limiting unanswered probes at the
receiver would also have limited its keepalives and its pipelining across regions. The source now answers only the
newest probe at each flush, and spaces its answers by the number of active feeds.

## The rules in detail

### Roles

`CopyRole.Kind.canBecome` is the transition table. Within a term no transition leads back, so a copy is elected at most once
per term and boot. A restart ends the term unless the shard is frozen.

```
                 +--> BACKUP <--> SEARCH_REPLICA
 a new term -----+
 (in any role)   +--> CANDIDATE --wins--> ELECTED_PRIMARY --a majority joins--> ACTIVE_PRIMARY
                          |                      |                                    |
                          +----------------------+------> RESIGNED_PRIMARY <----------+

 any role --> CLOSED, when the copy is replaced or leaves the placement
```

An active primary takes client writes in the leader cluster, and pulls from the leader's primary in a follower cluster. A
primary resigns when its copy fails, or when its upstream changes or begins an incarnation during a rebuild. A follower's primary also resigns if a failed rebuild
has left a stored commit beyond its log, or if an index is unfrozen after it has sent its confirmation.

The protocol runs on the thread `replication`, which never blocks. `ProtocolAccess` throws if another thread touches its state.

### Writes

A *subscription* and a *feed* are the two sides of one copy's intake from another, and all those between two nodes share one *session*.
In the leader cluster, every node first
   fsyncs its log's position too, so that later damage to the frame cannot pass for an interrupted write. The primary keeps 1 MiB of applied records in memory for it, and reads older ones from its
files. A session has a window of 16 MiB, of which catching up may use half.

### Elections

A copy that was
bootstrapped or damaged may know no terms. It abstains, and without a reliable majority the winner must reach its committed end.

An operation may be missing if the voters that were removed, or whose lost log the best log does not cover, form a majority. It may
also be missing if one abstaining voter completes that majority, because a snapshot of a running node's disk looks like a crash.
A damaged voter's log of an earlier term cannot win against a term that has committed, however long it is.

In the leader cluster the winner of an election of the second kind also waits for a new [incarnation](../docs/failover.md). No id is then
used twice, and followers return what they still hold. The winner also waits for a new incarnation unless it has the whole log of the former primary, whose
uncommitted records could return with a restore. That makes no read incomplete. Inherited records commit only once a majority has reached the start of the new term.

### Restarts

A node checks its log before it registers, and then reads it again to load the unflushed records of the copies that are still placed on it.
If they exceed the memory tail budget, as after the loss of a copy's files, it first flushes the committed ones.

`BootValidator` also requires that the log has the end that the clean shutdown recorded. A node confirms its boot to the controllers once the boot record is durable, and only then starts its copies. A disk from before a confirmed boot
is therefore an old one, and its voters have an [unknown loss](../docs/damage.md#how-damage-is-found), as on an empty disk. A crash during a boot leaves no such evidence.
If a node has confirmed no boot yet, and its disk has missed one, its copy first takes the further committed records of the shard's search replicas and learners
before it leads without a reliable majority. It waits for each of their nodes, unless that node is removed.

### Rebuilds

A source refuses a subscriber whose digest differs from its own. It also refuses one that should download the stored commit
instead of replaying history: an empty copy, a copy that lacks more than a million operations and half its own size, or a
follower without a retention lease. The subscriber then builds a replacement beside its copy (`Rebuild`):

1. A follower's primary makes the upstream's history its region's stored commit. This fails, and is retried, for as long as the
   upstream has not [merged the copy's tail](../docs/tail-recovery.md).
2. The copy downloads the stored commit, verifies it and opens it.
3. A follower's primary checks that the replacement's high-water marks cover its own.
4. One rename installs the replacement, and the old copy is deleted.

A follower's primary then leads on without an election, which the backups' refused history would win. If the replacement is not
longer than that history, the primary first obtains the next term, so that later elections prefer the new one. A failed rebuild is retried after a delay that doubles from 0.25 s to 8 s.

### Vouches and idle copies

Shards that lag the freshest by over 700 ms get further vouches of their own.
A source answers only the newest of its queued probes, and waits 5 microseconds per active feed between answers.

Each period in which the leader is complete has a random completion id in the cluster state. A node whose state is complete accepts
a vouch only from a source with the same id, and passes on no freshness from before it had that id. A restored leader's vouch
therefore never counts under a catalog from before the restore.

A flushed copy without events for a second becomes idle, and a frozen one [sooner](idle-copies.md). Idle copies with the same sessions share one freshness value, and no
tick or probe visits them. This is correct only if a copy leaves its group before it changes, so every event enters through
`ShardCopy.handleEvent`, which also checks its invariants. A violation fails only that copy. A session of [frozen](../docs/failover.md#frozen-generations) copies alone probes every 45 s.
