# The metadata log

All figures are from a shared 32-core machine at a load average of 40 to 90. Alternatives without figures were rejected
by argument and not built.

## Replicate deltas, not commands

400 rollovers at once must be a few Raft entries, with up to 100,000 shards in the state.

| Option | For | Against |
|---|---|---|
| Every replica runs each command | No leader-side state | Placement, mapping merges and measured load must be deterministic across versions; one entry per command |
| The leader runs a batch and replicates the delta (chosen) | Replicas run no logic; nodes and followers consume the same delta | A deposed leader's delta must be rejected |

An entry applies only on its base version and in the Raft term that computed it. The base version alone is not enough:
another leader may have granted a write lease in between without changing the state. Receipts for command ids travel in
the entry, so a retry after a failover returns the first result. Even a failing command commits an empty entry, so that no
answer comes from a deposed leader.

400 rollovers take one to three entries and 0.06-0.5 s, at 25,200 shards as at 100,000.

## Ratis's read index does not confirm leadership

The plan was to vouch for catalog freshness with a linearizable read. In Ratis 3.3.1,
`ReadIndexHeartbeats.addAppendEntriesListener` skips the heartbeat round when the commit index was acknowledged before,
which is always so in an idle cluster. An isolated leader would vouch until it steps down. We found this by reading the
source, not by a failure.

Every node already sends heartbeats to every controller, and the responses carry the Raft term. The leader takes the send
time of the heartbeat that completes a majority in its term: no successor existed then. Each later hop dates its answer
from its own send time. Catalog age at a node, median and p99 of 200 samples: home 144 and 208 ms, east (80 ms away) 249
and 353 ms, west (140 ms) 353 and 512 ms. The goal of 300 ms is missed in the west. Faster polling would reach it, but
idle control threads already showed up in a profile, and a 2 s bound does not need it.

Two Ratis defaults had to change as well: a pause of 60 s shuts the server down for good, and a leader that lost its
majority sits out elections for 10 s.

## Resuming writes within 1 s when the Raft leader dies

A Ratis follower can take two election timeouts to notice. Timeouts short enough for the goal (about 200 ms) are within
the scheduling delay of a busy machine, so they were 600-900 ms ([now longer](sustained-overload.md)), and a dead process is handled separately: a closed
connection triggers probes, three failures mark the node dead, and the survivor with the best log starts an election
through Ratis's leadership-transfer call. Standby controllers run the failure detector too; in the logs, the new leader
reassigns primaries 1 ms after it starts.

| Until 400 streams take writes | Raft leader killed | Other node killed | Paused |
|---|---|---|---|
| Polling for leadership every 25 ms, probes 30 ms apart (load 70-90) | 1.03-1.49 s | 0.44-0.55 s | 2.05-2.44 s |
| Event-driven, probes 15 ms apart (load 41-43) | 0.68-0.91 s | 0.24-0.49 s | 1.94-2.32 s |

Load and JVM flags differed between the rows, so the gain cannot be attributed to the change. In the first run the detector
declared exactly the 12 injected failures and no other.

## Old and empty disks

A clean-shutdown marker was the first idea for letting a restarted controller vote at once. But an old image taken while
the node was stopped has the marker too, and the lagging peer that would have to contradict it lacks the newer record: that
is exactly the failure to guard against. So every boot polls enough peers to intersect every majority. The price is that,
with three controllers, restarting one while another is down stops the control plane. [Witnesses of a clean stop](controller-membership.md)
later removed that price.

For corrupt Raft files, a first version had the emptied member stay silent until it held entries again. A test showed a
deadlock after a full restart: the healthy members could not finish their poll. It now answers, but supports no candidate
with an empty log.

## Catalog bytes

"Bytes track the change" passed a test that added 2,000 streams, and was still false. Each rollover resent the stream's
list of generations: 400 rollovers cost 217-225 kB at 25,200 shards and 829-835 kB at 100,000. Sending only the appended
indices gives 12-15 kB at both sizes.

## A leader that reuses version numbers

Followers ask for the catalog changes since a version. A leader restored from an old disk counts through the same numbers
again. Once it had passed the follower's, the follower took deltas from another history, never learned of a rollover,
and answered a `max_staleness` count with 1 event of 2. The earlier test of a restored leader changed only documents,
whose digests did expose the fork.

| Option | Verdict |
|---|---|
| Compare Raft terms | A restored disk reuses terms too |
| Send a snapshot after every change of Raft leader | 1.1-4.9 MB and its processing, at the moment when a controller is busiest |
| A random 64-bit tag per version, stored in the Raft entry; a mismatch gets a snapshot | Chosen: 9 bytes per entry, request and response |

## Recovery times and large states

The Raft leader hands over once a majority's logs have been ahead of its own for 3 s.

Both tests ran on one 32-core AMD EPYC machine that other work kept at a load average of 40 to 55. Ranges span three runs.

`./mvnw -pl system-tests -am test -Dtest=RecoveryTimeBenchmark`: real processes, three regions of three nodes. Times run
from the fault until a bulk to 400 streams is acknowledged.

| Failed node | Killed | Paused |
|---|---|---|
| The Raft leader | 0.68-0.91 s | 2.1-3.4 s |
| Another | 0.24-0.49 s | 1.2-1.3 s |

The paused Raft leader was measured in five pauses with 12 streams, and the other node in two with 48. The election timeout is 1.5 to 2.2 s.

The nine idle nodes exchange 12 kB/s with no shards, 31 kB/s with 400 and 32 kB/s with 4,000.

`./mvnw -pl server -am test -Dtest=MetadataScaleBenchmark` with a 10 GB heap: a leader of 200 nodes and a follower of 60.
The six controllers are real and share one JVM, with no link delay. The other nodes only send heartbeats, so the times
exclude the distribution of deltas to them and all work on shards.

| | 25,200 shards | 100,000 shards |
|---|---|---|
| 400 concurrent rollovers, in about 25 Raft entries | 0.78 s | 0.79 s |
| Until the follower has them | 0.89-0.94 s | 0.90-0.92 s |
| Bytes to the follower for them | 21-23 kB | 21-25 kB |
| Idle bytes to the follower | 1.0 kB/s | 1.1 kB/s |
| Raft leader stopped, until its primaries are reassigned | 0.30-0.44 s | 0.37-0.62 s |
| Controller restart | 0.7-1.2 s | 2.5-2.8 s |
| Heap per copy of the state (a controller holds two) | 62 MB | 188 MB |
| Compressed snapshot | 1.1 MB | 4.9 MB |
| A new follower's first catalog (two runs) | 3.8-5.9 s | 10-12 s |
| Promotion, with 4,000 shards in the retry window (one run at 100,000) | 0.35-1.3 s | 0.46 s |
| Until the oldest generations have their new role, if none is frozen | 1.8-3.7 s | 7.7 s |

`./mvnw -pl server -am test -Dtest=HistoryScaleBenchmark` with a 10 GB heap runs three clusters' controllers without Raft or a network, on 300,000 shards of
which all but 800 are [frozen](../docs/failover.md#frozen-generations). Ranges span three rounds of one run, at a load average of 150.

| In the busiest cluster | Time | Deltas | Catalogs received |
|---|---|---|---|
| A new Raft leader | 0.4-2.1 s | 0-32 kB | 0 |
| A member's boot | 1.0-1.4 s | 0.8-1.2 MB | 4.9-5.0 MB |
| A promotion | 1.7-2.6 s | 3.2-4.2 MB | 4.9-5.0 MB |

A node's copy of that state takes 155 MB, and loads in 8-11 s.
