# Thousands of idle copies beside a few written ones

## Problem

A node that keeps a week of one placement group holds 5,600 copies, of which 33 take writes. One loop runs the protocol for all of them, so a bulk waits for whatever that loop does for the idle ones.
The first case was [stalls-7](bugs/stalls-7-node-change-wakes-every-copy.md), where any node's change woke every copy. Following a zone's loss and return through the code, and then through profiles, showed the rest:

| Event | What a surviving node did | Now |
|---|---|---|
| A node's entry changes | Visited all copies | Visits the candidates, and the passive copies that can subscribe to that node |
| A backup is down | Kept all primaries active | They are idle |
| Its session times out | Woke each copy to close its feed | A frozen copy stays idle |
| It returns, and subscribes in one frame | Opened 5,600 feeds at once | 200 a tick |
| A source resets its session | Subscribed again for all copies at once | 200 a tick |
| Any event of a frozen copy | Visited it in the next 10 to 20 ticks, and in each probe | Two ticks |
| A summary or checkpoint of the log | Encoded an entry for each copy | Repeats the idle groups' bytes |

A region's failover activates no frozen copy, and a rollover only its own. The controller [spreads](idle-shards.md) the elections of frozen shards.

## Why skipping the work is safe

- An elected primary reads no node's entry. It learns of its voters from their sessions, and a subscription activates it.
- A group of idle primaries shares its freshness, which is a function of the voters' sessions and their number. Both are in the group's key, so a missing voter counts as unconfirmed for all members.
- `FrozenCopyPacer` defers only the work of an idle copy with its final log, which has nothing to commit and needs no vouch. To the peer, that is a slow message. Placements, votes in a later term and followers' subscriptions, which carry retention leases, never wait.
- An idle copy's log cannot change, and the cached entries are dropped when a copy enters or leaves the group. A checkpoint still waits for a member that has not flushed.

The simulator sets the pacer's limit to one task in most seeds. Its check that all copies become idle had implied that all voters are subscribed, and now tests that itself. `IdleCopyVisitsTest` counts the visits.

## Each change's gain

`benchmarks/latency/measure_replica_set.py --kill backup`, at 25,000 events/s, with the data in memory and a CPU profile of the primary. The builds alternated twice on eight cores of a shared machine.
Its slowest bulks varied from 40 to 640 ms without relation to the build, so the table has CPU time. Each row adds one change.

| Build | Ticks and probes in the outage's busiest second, ms | In the return's | The loop's busiest 200 ms of the return | Summaries and checkpoints in a minute |
|---|---|---|---|---|
| With the fix of stalls-7 | 188, 172 | 250, 308 | 70, 86 | 12, 16 |
| Quiet closing and the pacer | 32, 20 | 132, 174 | 72, 56 | 8, 14 |
| Idle after two ticks | 28, 18 | 80, 78 | 42, 38 | 22, 14 |
| Cached log entries | 24, 18 | 72, 64 | 44, 34 | 0, 0 |

The last change removes a pause of about 3 ms (estimated from those sums) every 10 to 20 s. When the primary was killed instead, the early idleness halved the successor's busiest second of ticks and probes, from 190 to 90 ms (one run each, at 10,000 events/s).
The fix of stalls-7 was measured by itself only in its first form, which tested every placement: it took the slowest bulk of a zone's return from 3.8-4.9 s to 0.2-0.8 s. Idle frozen primaries took the replication thread in an outage from 24-35% of a core to 10-11%.
Their extension to shards that are not frozen has only a test of visits, because the benchmark has few of those.

## Against 9377aa91

`measure_replica_set.py --kill backup --node-changes 2:66 --node-changes 27:132 --warmup-seconds 30`, on 12 cores of an otherwise idle EPYC machine, with the data on its disk. The runs alternated, and none had a failed event or a wrong answer.
The node changes drain and undrain the controller. The newer build also has the other changes of its day to the write path.

| Slowest bulk, ms | 9377aa91 | f24dd41e |
|---|---|---|
| From the kill to the restart | 778, 367, 435 | 28, 40, 31 |
| From the restart on | 1,349, 1,405, 385 | 29, 46, 44 |

A later series ran the same for 45 s, while 12 other cores ran `--handover --warmup-seconds 50 --seconds 30 --fault-after 5` without a history. No answer was wrong, and only two handovers of 9377aa91 failed events, 39 and 2.
In the last run of 56b22384, the machine's cores waited 63 s in sum for their host.

| Slowest bulk, ms | 9377aa91 | 56b22384 |
|---|---|---|
| From the kill to the restart | 1,689, 1,048, 1,047 | 31, 32, 126 |
| From the restart on | 2,603, 1,040, 1,037 | 32, 42, 33 |
| At a [cold handover](cold-primaries.md) | 4,358, 1,805, 3,035 | 343, 340, 515 |

## What failed, or was not built

- **Combining queued deltas,** and ordering the written copies first within one. A delta now costs time for its own entries alone, and the controller sends the written shards' elections first. Deferring a placement would also delay the promise that seeing a term makes.
- **A smaller window for a catch-up.** The guess was that 8 MiB of history queue ahead of the other backup's records. On a shared FIFO link of 200 Mbit/s the slowest bulk of a return took 44 ms, and at 300 Mbit/s 190 ms with a commit p99 under 30 (one run each).
  Reading 700,000 events of history cost the primary 40 ms. A limit of two chunks was written, and dropped unmeasured.
- **The benchmark's first form killed a controller,** because the fleet's first three nodes are. Its second let a draining successor hand back to the primary one second after that had restarted, which stalled bulks for 6.2 s. A drain [now waits](bugs/handover-3-drain-hands-over-to-starting-node.md) for a warm node.

## Costs, and what remains

- A returning voter's frozen copies subscribe within 3.2 s instead of at once. After a crash they abstain until then. They serve reads meanwhile.
- A returning node's frame of subscriptions is still parsed at once, in 8 to 16 ms, and a timeout closes its feeds in 4 to 14 ms.
- After a copy has entered or left a group, as at a freeze or a deletion, the next summary visits that group once.
- Each flush polls every session. With 400 sessions, that would take an estimated 2% of a core.
- A killed primary stalls its bulks for 1.1 to 1.3 s (two runs). About half is the detection and the election, and the rest the backlog on the successor.
