# Relieving a burst

## Problem

On 200 machines of two cores, 400 new streams reached 300,000 events/s in 10 s. A new stream has no rate, so hot ones collided, and the groups took 8,800 to 45,400 events/s.
One primary had no idle CPU, the p99 acknowledgement stayed at 0.15-0.9 s, and nothing corrected that, while 164 nodes were idle. There were four causes:

| Cause | Change |
|---|---|
| A rollover needed 60,000 events/s per set, over a window of 30 s | 1.25 times the sets' capacity over 3 s, if other nodes are idle |
| The rule counted accepted events, so a primary that saturates earlier never met it | A backlog of 3 s sets the capacity to 60% of the accepted rate. The demand includes refused events |
| Streams changed groups by their average of six hours, and an idle stream counted with the rate at its last rollover | A burst replaces the averages, and a stream that was idle for a window counts as idle |
| After one early rollover the next was ten minutes away | Up to five generations in ten minutes, 8 s apart for a group. A ramp is often still rising at the first |

## Choices

- **Streams move before a group splits.** A move rolls one stream over to a warm primary. A split rolls the whole group over to a JVM that has compiled nothing, and doubles its shards.
- **Each shard has its own rate interval.** Samples arrive once a second, and late from a loaded node, so a common window of 3 s would be wrong by a third.
- **Relief needs idle nodes.** Where all nodes have the same rate, a rollover only adds work.
- **Speed is the CPU time of a native computation,** compressing 32 KiB, relative to the median node. A Java loop would measure the JIT compiler, and CPU time per event exists only for nodes that have a role.
- **The preference for the coordinator's zone has a limit.** With five sets in three zones, the lone primary of one zone took a third of the events, 1.67 times its part. Its coordinators now send the excess to other zones.

An earlier prototype doubled a group's sets after a backlog in 8 samples of a 30 s window. It took 20 s, and then accepted 51,000 of 70,000 events/s, because the slow node kept one set.

## More primaries per bulk, or less load on each

A bulk takes as long as the slowest of its n requests, so its p99 is their quantile 0.99^(1/n). The rows are calculated for 300,000 events/s, and for a tenth of loaded machines losing over 20% to their host, as measured.

| Layout | Events/s per primary | Requests/s per primary | Request quantile behind the bulks' p99 | Chance that a primary is on such a machine | Shards per week |
|---|---|---|---|---|---|
| 12 groups of one set | 25,000 | 300 | 99.916% | 72% | 67,000 |
| 24 groups of one set | 12,500 | 300 | 99.958% | 92% | 67,000 |
| 12 groups of two sets | 12,500 | 150 | 99.916%, or 99.958% with ids | 92%, but it has half of the bulks | 134,000 |

On the fleet, a primary at half the rate had a commit p99 of 20 ms, and the healthy ones at the full rate 12-16 ms. So less load gains a healthy primary nothing, while 24 groups would double the requests and ask
for a stricter quantile. The 12 groups stay, and only a group that is overloaded splits. 24 groups were not run.

## What failed: splitting on a long tail

Three primaries of one fleet run used 44-50% of their machines and had a commit p99 of 25-140 ms, so a group also split when 3% of a busy primary's answers took over 25 ms. In the next run that ran away. At an unchanged 25,000 events/s per group,
every group went from 1 set to 7 or 8 within two minutes, in three rollovers of all 400 streams. The tails came from the machines (steal, sealing, compilation), and each split added cold primaries with tails of their own.
The bulks' p99 rose from 0.3-1 s to 20 s, and searches fell from 4,800 to 700 a second. The unit test had assumed that less load always cures the symptom.

The rule is gone. A backlog now lowers a set's capacity to no less than half of the target, so it at most doubles the sets. It counts for nothing when most groups have one, and the offered rate is the lowest of three rounds.
A primary that manages under half of the target cannot be relieved by a split, and [hands over](primary-selection.md) instead.

## What failed: counting all recent generations

On 60 + 120 machines with 168 generations and a mean steal of 17%, bulks took 2-10 s for four minutes. Validation took 0.12 to 0.25 cores on primaries of like speed, two of them had under 0.12 cores idle and a median queue of 180-250 ms, and no group was split before the
regular rollover. The history had been loaded in the preceding minutes of running time, and the limit of five generations in ten minutes counted those. That cause is read from the code; no log shows a suppressed relief.

| Change | Gain |
|---|---|
| Only a group's own rollovers count, up to four. A new Raft leader forgets them | `BurstDetectorTest` relieves a burst after six other rollovers |
| Steal suppresses a split only at 1.5 times the node's usual steal | Not measured. With a fixed 15%, about half of those machines could never have been relieved |
| A primary without spare CPU time for a second sends followers unpacked frames for 10 s | 0.15-0.19 cores on the three busiest (calculated from their packers), for about 75 B per event meanwhile |

None of them has run on a fleet. More than 12 groups would need no further shards, but the last release sizes arrays for 12, and each further group costs about 1.5 cores for its requests (calculated).

## A load that doubles

The sixth run [split 18 sets into 42](bugs/fleet-6-relief-comes-after-saturation.md). The earlier model lacked two things: every bulk waits for the slowest primary, and clients queue what they cannot send.
`BurstDetectorTest.QueueingClients` has both. Its primaries manage 32,000 to 48,000 events/s. A new one manages a tenth of that in its first second, and then rises from half to all of it in 15 s.
The load rises from 300,000 to 600,000 events/s in 15 s, which requires 25 sets. Each row is six fleets of about 200 nodes; the figures are the model's, and none is from machines.

| | Sets after 90 s | Longest wait of the clients, s |
|---|---|---|
| Before | 39-54 | 5.1-11.2 |
| The catch-up is discounted | 24-27 | 7.4-17.8 |
| A general rise splits all full groups in one step | 31-44 | 2.2-4.0 |
| **Both** | 25-26 | 1.2-2.4 |
| Both, and a rising group splits at the target rate, without waiting for 1.25 times that | 25-27 | 2.2-10.5 |

The rows precede the last rule of the discount. With it, and with the test's other noise, the six fleets have 25 to 27 sets and wait 1.5 to 4.8 s, against 45 to 51 sets and 5.1 to 10.3 s before.

- **The discount.** A congestion begins with a backlog, or when the cluster's rate falls by a quarter. Its demand is the mean since then, but at least the earlier rate and what a plan has found to be offered. All streams' rates are scaled to that.
  While the rate exceeds the demand by a tenth, a backlog lowers a set's capacity by a fifth at most, and marks no node as weak. The congestion ends 5 s after the last backlog if the shortfall is repaid, and after 90 s in any case.
  By itself the discount delays relief, because the mean lags behind a rise. A backlog after which the rate has not fallen and no group was relieved starts anew in each round: one node with a lasting backlog had raised the wait to 11 or 12 s.
- **One step.** The demand counts as rising for 20 s after it has grown by 8% in 3 s outside a congestion. A plan then adds a set to every group with 90% of its capacity. The reference load fills 83%, so its start splits nothing.
- **Splitting earlier failed.** The first group crosses the target long before the others, and the stall of its split hides their rise.
- **Ignoring a new set's backlog for 30 s** changed no figure once the catch-up was discounted, and was dropped.

A stall of 2 to 6 s under an unchanged load also caused early rollovers in the model, as one did at the sixth run's regular rollover. It now causes none.

## The thresholds

A stream that is being written also rolls over in these cases, at most once in ten minutes:

- Another stream of its group has rolled over to other nodes or to another number of sets.
- Its group has taken twice the target rate per set for 30 s.

A *burst* is relieved within seconds. A group has one if it takes 1.25 times the rate of its sets for 3 s, or if writes wait for the CPU of one of its primaries for 3 s, or that primary [refuses a tenth of them](bugs/bursts-2-refusing-primary-is-not-relieved.md) for lack of memory.
Such a backlog lowers the rate per set to no less than half of the target, and counts for nothing in an episode of steal or if most groups have one. Three nodes must have under a third of its load. Streams then move to lighter groups, and the group gets sets for the rate that clients offer, including refused events. A stream gets at most four
such rollovers in ten minutes. No burst counts [for 30 s after a failover](bugs/fleet-5-catch-up-splits-groups.md).
