# Moving roles away from slow nodes

## Problem

Every bulk waits for all 12 write primaries, so the slowest sets the pace. On 200 machines of two cores, the host took 0.47 cores from one primary and at
most 0.04 from the others. Ten of 203 machines lost 19-60% of their runnable time, and coordinated about 5% of the bulks. The p99 acknowledgement
was 154-165 ms, while 164 nodes were idle. A [throttled node](bugs/slow-1-throttled-node-delays-all-bulks.md) cut the throughput by 95%.

## Signals

No one measurement sees all causes, so a node reports three in the survey that already ran each second.

| Signal | Sees | Misses |
|---|---|---|
| The delay of a 20 ms timer, without collection pauses | Stopped processes, CPU quotas | Steal in slices of a few milliseconds |
| Steal time in `/proc/stat`, as a part of the runnable time | A crowded host, also on an idle node, before it gets a role | Everything inside the machine |
| The geometric mean of a primary's write latency | Any cause, such as a slow network or a competing process | A node without primaries, so also the end of the fault |

Heartbeat gaps at the controller were rejected, because a gap can be the controller's or the link's. The run queue delay of the write path was rejected,
because the node's own threads cause most of it on two cores. An arithmetic mean of latencies was rejected, because one write that waits for an election decides it.

The first rule compared each machine's steal with the median of all. The samples of 260 machines showed that wrong: the median idle machine lost 22-29% of its runnable time, because each wake-up waits for the host,
and the median loaded one 4-8%. A primary at 26% would have passed. Loaded and idle machines now have separate medians. Idle steal predicts little: the two loaded machines that lost 60% had lost over 70% while idle, but so had two that then lost 8%.

## Why roles do not oscillate

- Load follows a primary to its successor. A node that uses 65% of its CPU time, or gets 1.5 times the median primary's events, is therefore never slow, but [overloaded](bursts.md).
- Each threshold is relative to the median node of the same round, so general overload moves nothing.
- That was not enough for latencies. At three times the capacity one queue was always the longest, and its node was impaired three times in five minutes. The median primary must therefore be fast as well.
- A primary's first 8 rounds do not count, because its code is not compiled yet.
- An impairment ends only below half of its threshold, after 30 rounds. Each relapse multiplies that by four, up to an hour. A node that is slow whenever it has primaries is impaired five times in the first hour, and then once an hour.

## Choices

- The controller replaces the primaries of a throttled node by elections. A handover has three steps that each wait for the node to run. With one round allowed for it, a throttled Raft leader kept its primaries for 13 s.
- A node with steal or slow commits keeps the primaries of rolled-over generations. After a week it has about 350, which take almost no writes.
- Only a throttled node makes health yellow. With 5% of the machines slow, a large cluster would otherwise never be green, and a rolling restart waits for that.

## An overloaded peer is not a failed link

On 320 machines, one saturated follower node answered only some probes, so home impaired 98 of its 200 nodes for a failed link at once. That caused 21,000 elections,
nearly all of old generations, and stalled bulks for 9 s. Three rules now bound such an error:

- An address that over a tenth of the nodes miss, in several zones, is itself at fault. Failures within one zone still count, because that zone's link may be down.
- At most about half of the nodes are impaired.
- Old generations hand over at 250 a second. They cannot stay on a node without a link, because a fresh search needs every generation of its stream.

In the same run, rebalancing began 7,800 downloads and 4,600 elections on a follower whose nodes were saturated. It now waits while any node uses half of its CPU.

## Handovers or two replica sets

A batch that may have been logged cannot move to another shard, so the only way around a short pause is to select another set before the first send. Commit bcc36909 gives every group two sets,
and each coordinator selects the primary with the lower recent latency plus age of its oldest unanswered request. Both builds had the impairments and the [silence timeout](silent-nodes.md).

`benchmarks/faults/measure_faults.py` ran three regions of six nodes on four shared cores, with 10 bulks a second of each kind, which is two per coordinator. The table counts the bulks over 100 ms, measured in one run of each build.

| Fault of one primary | One set, no ids | Two sets, no ids | One set, ids | Two sets, ids |
|---|---|---|---|---|
| Paused for 10 s, twice | 11, 12 | 7, 3 | 13, 12 | 8, 6 |
| The slowest bulk of each, s | 1.30, 1.19 | 1.50, 0.66 | 1.22, 1.15 | 1.37, 1.02 |
| Four pauses of 0.5 s | 16 | 6 | 19 | 10 |
| Running 10% of the time, for 20 s | 27 | 16 | 26 | 19 |
| The slowest bulk, s | 0.44 | 0.53 | 0.49 | 0.47 |

With one set, the last slow bulk was sent 3.3 s after the throttling began. No bulk failed, and every region held each event once. The harness also checks for gaps in `_seq_no` by index, which is wrong
for two shards, so that check is void for the prototype.

Two sets delay about half as many bulks, and do not shorten the slowest: a coordinator learns of a pause from a bulk that already waits. The gain with ids comes from the harness, not from the selection: all events of a bulk have the same id,
so half of the bulks miss the paused primary. With distinct ids every bulk waits for all 24 primaries, which was not measured. In an earlier run with a single coordinator at 300 requests a second, a pause of 1.5 s delayed 2 requests instead of about 450. On 200 coordinators
with 1.5 bulks a second each, at least 100 would wait (calculated).

Handovers stay. Two sets make a week 134,000 shards instead of 67,000, the catalog 444 MB of the 512 that a heap of 4 GiB allows, and every search read twice the shards.

## Steal on the fleet

In a run with a mean steal of 10%, `CPU_STEAL` stayed at its limit of a third in all three regions, beginning with samples from the nodes' start, and with about 50 changes in 12 minutes. A third of the coordinators failed the load balancer's check,
and write primaries with 22%, 29% and 36% steal kept their roles, because no room was left. Nodes that take no writes as primaries now get only an eighth. [Later samples](primary-selection.md) changed that to a fifth, with an exception for the worst,
and steal from a node's start no longer counts.

## The thresholds

About once a second the Raft leader asks all nodes for their load and how long their log's
current fsync has waited. It also has them probe each address whose connection has closed, and in every fifth round one seed of each other cluster.
A symptom counts only if other nodes lack it in the same round, so general overload or a dead peer impairs no node.

| Impairment | Condition |
|---|---|
| `SLOW_LOG` | In 4 of 8 rounds the fsync had waited for 2 s, and for under 1 s on most data nodes |
| `FAILED_LINK` | In 3 rounds in a row the node did not reach an address that another node reached. Within a cluster, both ends are impaired. If at least three nodes of several zones miss an address, and they are over a tenth of all or its node is busy, only its own node is |
| `ISOLATED` | The links to most other nodes of the cluster have failed. Their other ends are not impaired, and this node's `/_failover/writable` answers 503 |
| `THROTTLED` | In 3 of 6 rounds the process was stopped for 20% of the time, and four times as long as the median node. Collections do not count |
| `CPU_STEAL` | In 4 of 6 samples the host took 20% of the machine's runnable time, and twice the median of equally loaded machines, or three times if they are idle. In the leader cluster also: it took 15% of all time, twice the median and more than from 85% of the nodes, unless its primaries answer within twice the median time. Such a primary is not impaired below 35% either. A node's first 40 s do not count |
| `SLOW_COMMITS` | In 4 of 6 rounds its primaries typically answered after 40 ms, and four times as late as the median primary, without having more load, while the median primary took under 25 ms |

An impaired node hands each primary to a voter that is not impaired and has caught up, and gets new copies last. If it is isolated or its fsync
has waited for 10 s, the controller replaces the remaining primaries after 5 rounds. It replaces those of a throttled node at once. A Raft leader that is throttled or has a failed link passes that role on too.
Primaries of rolled-over generations move at 250 a second. Failed links and throttling impair at most about half of the nodes.
An impairment ends after 20 rounds without a symptom. [Health](../docs/operations.md#health) names the node and the cause.

A node with one of the last three is *slow*. Its `/_failover/writable` answers 503 while most nodes are not slow. It recovers after 30 rounds, and each relapse of a write primary multiplies
that by four, up to an hour. `CPU_STEAL` and `SLOW_COMMITS` affect at most a third of the nodes, or a fifth for steal under 35% on nodes that take no writes as primaries, and move no primary of a rolled-over generation.

A shard without an unimpaired voter keeps its primary. When a link fails, within 0.8 s, a node that reaches a primary only
through a third node sends its writes that way. `convoy_write_detours` counts those primaries.
Slow nodes and detours need [feature level](../docs/upgrade.md) 4.
