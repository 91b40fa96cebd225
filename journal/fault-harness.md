# Checking the promises on real processes

## Problem

The simulator runs the protocol, but not Raft, the files, the REST layer or the code that connects them. The promises are
about what clients see, so they also need a check that uses only requests and responses, written from the requirements
rather than from the server's code.

## Recording a search

A follower must show a gap-free prefix at every moment, so the check needs thousands of samples per run.

| Option | Cost per sample | Verdict |
|---|---|---|
| Compare `_checkpoints` | Constant | Trusts the server. A known OpenSearch bug lost documents with equal checkpoints |
| Fetch all hits | Grows with the shard; paging is not atomic | Used once per copy, at the end |
| Count only | Constant | Misses a gap: any n events look like the first n |
| Count, and the sum of a random 30-bit token per event | One aggregation | Chosen |

The final history gives the sum of every prefix, and the earliest acknowledgement that each prefix omits. One lookup then
decides both "is this a prefix" and "was it as fresh as it claimed". A three-region run checks 3,000 to 15,000 searches.

## Testing the harness

The checker's unit tests plant each violation in a synthetic history. That does not show that the scenarios provoke
violations, so six bugs were also planted in the server, one run each.

| Planted bug | Scenario | Result |
|---|---|---|
| A data node's old or empty disk votes | `OldDiskTest` | 171 and 172 acknowledged events lost |
| A controller's old disk votes | `OldDiskTest` | 6,083 lost. The empty-disk case passed: Ratis has its own guard for it |
| Retries are not deduplicated | Connection resets | 21 duplicates |
| The write lease is ignored | Paused leader | Caught: home acknowledged after east had taken over |
| One copy counts as a majority | Two paused backups | 201 lost, but **the assertion "nothing is acknowledged" passed** |
| Freshness counts before the data is applied | Partitioned and paused followers | **Missed** |

Both misses were faults of the tests. Every bulk also touched shards whose primaries were paused, so no bulk returned,
whatever the remaining primary did; the test now sends a single event to that primary. A follower that is cut off receives
no freshness marks either, so it cannot overstate them; a new scenario delays the follower's own commits by 600 ms and
finds 11 violations. A first old-disk scenario on three nodes had a similar flaw: the controllers' guard stopped the whole
cluster, so the shards' guard was never exercised. It now uses separate controller and data nodes.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| After a failover, a search with `min_checkpoint` returned 200 without the write | The isolated leader had rolled over. The new leader took the unknown index for a deleted one | The token carries the epoch; an older one is refused while indices are incomplete |
| A node with corrupt Raft files exited with a bare `IllegalStateException` | Ratis fails on inconsistent metadata files | The directory is set aside and copied again |
| A retried create was stored twice, in 2 of 8 runs with overlapping failovers | A second leader change, about 2 s after the first leader returned, dropped the pending removal of duplicates | Recovery restarts for indices that are still incomplete ([tail recovery](tail-recovery.md)) |

None lost an acknowledged write. The first and third needed a region failover combined with a rollover or another
failover. Uniformly random faults rarely outlast the 15 s lease, and four such three-region runs did not find the third;
starting every round with a leader change did.

## Wrong expectations

- A resumed former leader seemed to show 55 non-prefixes. It showed events that clients had meanwhile retried on the new
  leader, which recovery then deletes from the old index. After a failover the checker compares generated ids only.
- The successor of `east` is not always `west`. `home` has priority unless it is still behind.
- Until a shard has a stored commit, new replicas replay its history from a peer, and a follower of a restored leader
  rebuilds through an empty copy that is marked `stale`. Neither breaks a promise.

## Races in the tests

| Race | Fix |
|---|---|
| In-process nodes and MinIO took an ephemeral port that was free again until they bound it | Ports from a reserved block below the ephemeral range |
| Sleeps stood for "the lease has expired" and "the commit is stored" | `_checkpoints` reports both, and the tests wait for them |
| A flush was expected on three copies while backups might still be starting; a follower was read before it had the index | Wait for convergence first |
| Read timeouts of 50 to 200 ms had to outlast a first attempt | 2 s |
| Requests had 60 s while conditions had 120 s | One limit |

Running on two busy cores also found a bug. Without a failover group, a leader that had been replaced while it was down
answered `max_staleness` reads for the 7 s between its restart and its first status exchange. It now vouches for its
catalog only once every remote cluster has responded, or after 15 s, so that a dead follower cannot block it for good.

## The cost of the suite

The CPU time of one node, from its start to the end of a first bulk, search and flush, with only the C1 compiler:

| Class loading | CPU time |
|---|---|
| From the jars | 6.0 s |
| Dynamic CDS archive | 4.3 s |
| **Ahead-of-time cache** | 3.2 s, and 2.7 s on a quieter machine |
| That, with five times the compile thresholds, or without the replay of training | No change |

`bin/test` creates one cache each for nodes, stores and the emulator. Stores and emulators now use only C1 too, and the
recorded load slows down by up to four times when there are more nodes than cores. Limiting Maven itself to C1 cut the
CPU time of compiling with the linters from 231 to 147 s, but raised its wall time from 121 to 175 s, so it was not kept.
Fault tests cannot share clusters, because each leaves its own damage.

On two cores that other processes used too, 64 system tests, nearly all the slow ones, took 45 minutes in four batches.
The whole suite was not timed there, neither before nor after. About a third of the nodes' remaining CPU time is compilation.

## An impaired backup

`SlowBackupBenchmark` sends 100 bulks of 50 events per second, open-loop, to one primary for 10 s per phase. The goal is a
p99 within 1.2 times normal.

| Round | Normal p50 / p99, ms | One backup 200 ms slow | One backup paused |
|---|---|---|---|
| 1 | 7.9 / 18 | 10.4 / 119 | 16.9 / 148 |
| 2 | 11.0 / 31 | 14.4 / 61 | 12.5 / 51 |
| 3 | 9.5 / 32 | 9.3 / 42 | 9.9 / 36 |

Writes clearly do not wait for the impaired copy, but the goal is not shown. The machine's load average rose from 29 to 76
on 32 cores during the run. Some increase is inherent: normally the faster of two backups completes the majority, and with
one impaired, every delay of the other is visible.

Three later runs of three rounds, on 8 cores of the same shared machine. The last two had pre-touched heaps. Values are p99 in ms:

| Load average | Normal | 200 ms slow | Paused |
|---|---|---|---|
| 137 | 43, 25, 18 | 25, 23, 18 | 38, 34, 52 |
| 57 | 7.6, 6.1, 7.4 | 6.4, 8.0, 45 | 6.4, 26, 8.7 |
| 29 | 17, 16, 33 | 8.1, 7.7, 6.3 | 8.8, 8.1, 5.9 |

The ratio held in 7 of 9 rounds with a slow backup and 6 of 9 with a paused one. A single stall of 100 ms decides a 10 s phase,
and stalls hit normal phases as often. Medians stayed within 1.15 times normal in all rounds.

Three more runs on the otherwise idle machine, commit 2d71703:

| Run | Normal | 200 ms slow | Paused |
|---|---|---|---|
| 1 | 8.9, 9.3, 42 | 9.8, 8.7, 6.5 | 12.7, 8.1, 7.0 |
| 2 | 8.7, 7.6, 8.0 | 7.1, 8.6, 6.2 | 8.5, 65, 7.0 |
| 3 | 9.9, 7.7, 7.2 | 7.4, 6.7, 59 | 7.7, 7.7, 7.2 |
| Median | 8.7 | 7.4 | 7.7 |

Each run had one stall of about 150 ms, each time in a different kind of phase, so the impairment does not cause it. Its cause was not found.

The same load through a backup measures how long writes stop when the primary fails, as the longest latency. Six kills gave
153-361 ms, against a goal of 1 s; six pauses gave 2.2-2.4 s, against 3 s. Whether the node also led the controllers was not recorded.

## A port probe that occupied its port

`FollowingFailureTest` once failed with "port 20767 is in use", for a port that no cluster held. The check bound a listening
socket and closed it. A process that another thread was spawning at that moment inherited the socket until its `exec`, so
the next check found a listener. With concurrent spawns, 217 of 50,000 probes failed; with a socket that binds but never
listens, none did (c3c09ee).

## The faults of each class

| Class | Faults |
|---|---|
| `ClusterRestartTest` | SIGKILL of every process, a graceful restart, and connection resets between regions |
| `NodeFailureTest` | Killed and paused primaries, one and two paused backups, one-way partitions, lost responses |
| `NewIndexTest` | A lagging node reads and deletes in indices that another node has just created |
| `ZoneFailureTest` | A zone that returns empty; two primaries of five voters killed in succession |
| `OldDiskTest` | A controller or data node returns with an old or empty disk while the only intact copy is down |
| `DiskFailureTest` | Every disk replaced in turn; seeded corruption of logs, segments, Raft files and store objects; one and all disks full |
| `FullFileSystemTest` | A file system without space, also across restarts. It runs only as root, with `-Dmounts=true` |
| `DamageRepairTest` | Damage to an only copy or to a majority, and `_repair` |
| `LostSuffixTest` | The leader's only copy returns old or empty, and the follower gives the lost writes back |
| `ControllerMembershipTest` | A dead controller is replaced; restarts while another controller is down |
| `ClockFaultTest` | Wall clocks that are wrong, jump and come back |
| `RegionRestoreTest` | Restored voters, leaders and former leaders; an empty boot; a dark region across restarts |
| `PromotionWithoutGroupTest` | Read leases, and a switchover to a paused follower |
| `MergeByOriginTest`, `CatalogFailoverTest` | Documents, mappings and catalog changes in a former leader's tail |
| `RollingUpgradeTest` | Three regions of 0.3.0, with an unmerged tail, are upgraded under load. `UpgradeWithStop` starts from 0.1.0 and 0.2.0. They build the release from the Git history, and are skipped in a shallow clone |
| `StoreFailureTest` | A store outage, missing and corrupt objects, a deposed uploader, a download slower than the merges |
| `FollowingFailureTest` | Silent partitions, kept and expired leases, slow commits, failed primaries and controllers, a restarted leader |
| `CatalogFollowingTest` | A leader restored from an old snapshot; catalog traffic as the catalog grows |
| `CorruptTailTest` | A former leader whose only copy of its tail is corrupt |
| `SearchReplicaTest` | Repeated bootstrap under load; new replicas while the store is unreachable |
| `SearchEquivalenceTest` | Equal hits, scores and aggregations on all copies after updates, deletes and different merges |
| `ConcurrentRolloverTest` | 400 rollovers at once over a failing link, with a promotion in the middle |
| `RegionFailoverTest` | Killed, paused and repeatedly isolated leaders; controller crashes during switchovers; a lost follower |
| `OneWayPartitionTest` | One-way and flapping partitions between regions |
| `InterruptedSwitchoverTest` | Both clusters lose their Raft leader during a switchover |
| `Undelete*Test` | A deletion under load; restores across restarts, store outages, damage and a failover, and without a store |
| `RepositoryTest`, `RepositoryFaultTest`, `DisasterRecoveryTest` | Snapshots under load, kills and failovers; a restore into an empty cluster after the loss of every region |
| `RandomFaultTest` | Up to four overlapping process, disk and network faults at a time |

## What the checkers record

Half of the events have client ids, and are retried when their outcome is unknown. One stream
has long free text, and others are written so rarely that their copies become idle.

A search is recorded as the count and the sum of random 30-bit tokens, so a wrong set of events passes with a probability
of about 10^-9. In a run with a region failover, a search may also hold as many unknown events with client ids as were retried, because a
merge deletes one copy of those. A realtime get counts if it is complete, and its region acknowledged writes before and after it.

`check_linearizability.py` needs 100 acknowledged writes in each minute. With two regions it also reports the deletions that a write voids.
