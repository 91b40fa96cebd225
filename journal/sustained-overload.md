# Three times the capacity for five minutes

## Problem

Such a load must cause no crash, storm of handovers or region failover, and the cluster must recover unaided. [Earlier runs](overload.md)
lasted up to 25 s and counted no elections.

## Method

`system-tests/cases/overload/sustained_overload.py --rollover` ran under `taskset` on 8 cores, with a group of three regions of three nodes,
1 GiB heaps and the serial collector. Every node is a controller. Each bulk spreads 1,000 events over 400 streams by Zipf, and comes with
four searches of the followers. The capacity is the best rate of 8, 16 and 32 closed-loop clients after a warm-up. The overload is open-loop,
retries nothing, and rolls all streams over halfway. At the end, each of the nine nodes must hold exactly the acknowledged items of each
bulk, by count and by the sum of their serials; items answered 503 may be present.

Other work used the same cores, at a load average of 90 to 190 on 32. The rates are therefore low and vary, and each column is one run.

## Results (measured)

| | Before (00fa1797) | Longer election timeout, stopped after 170 s | And a thread for metadata |
|---|---|---|---|
| Capacity; offered, events/s | 59,100; 177,200 | 52,100; 156,300 | 58,600; 175,900 |
| Acknowledged during the overload, events/s | 55,500 | 68,000 | 54,500 |
| Items answered 503 | 1,585,211 | 51,413 in 150 s | 0 |
| Median and p99 of stored bulks, s | 3.5, 19.8 | | 3.8, 13.6 |
| Median and p99 of refused bulks, s | 0.4, 4.5 | | 0.7, 9.4 |
| Median and p99 of searches, ms | 22, 1,234 | | 29, 1,382 |
| New Raft terms in the leader region | At least 35 | 0 in 150 s | 0 |
| Elections of primaries there | 769 | 706 | 0 |
| 400 rollovers | 238 got 503, 35 s | All 200, 19 s | All 200, 18 s |
| Crashes, region failovers, failed searches | 0 | | 0 |
| Until every node is green and fresh | 8 s | | 14 s |
| Acknowledged events; wrong bulks | 20.3 million; 0 | Not checked | 20.3 million; 0 |

Admission kept the nodes alive and the data right from the start. The control plane did not hold: see
[overload-2](bugs/overload-2-overload-causes-election-storm.md). Collections paused a node for up to 1.4 s. The first guess was that this
explained everything, but in the second run a node was declared dead seconds after its last long pause. In a sample of the first run, a
node's only transport thread ran for 8% of the time and waited for a core for 60%.

## What remains

Refusals are slow at the 99th percentile, and the cause was not examined. A pause of over 2 s still costs a node its primaries, as designed.

## ZGC with full budgets

`sustained_overload.py --regions 1 --rollover` ran three nodes with ZGC, priorities and 4 GiB each. They shared four cores with the load generator, so each had about one of the two that it assumed. Each column is one run, and no bulk was wrong in any.

| | Starved flushes at nice 10 | Flushes as equals | And the load sampler at nice -10, and rarer trials of idle priority |
|---|---|---|---|
| Seconds; offered events/s | 300; 271,000 | 180; 265,000 | 300; 237,000 |
| Acknowledged events/s in the worst 30 s | 13,000 | 31,800 in its first 120 s | 38,800 |
| Allocation stalls by node | 55, 0, 62 | 0, 0, at least 135 | 21, 0, 0 |
| Elections of primaries | 696 | 345 | **0** |
| Items answered 503 | 436,000 | Some | 0 |
| Recovery, s | 20 | | 22 |

In the second run, the Raft leader was impaired as throttled. Its sampler had waited for the node's own threads, of which ZGC's had nice -10. The first run kept no node logs, so its cause may be the same.
With full tails and one core, the heap stays near its soft limit and a minor collection takes 5-8 s. One pass does not prove that this is safe, and the last run also had grouped requests and a lower rate.

Stored bulks took 16-20 s at the median, and refused ones 11 s. That is mostly the generator, which lacked a core: in the first run a node's own means were 0.35 s in the queue and 0.84 s for all primaries, and it answered `/metrics` in 0.15 s.
The queue now refuses by its expected delay. It used the delay of the write that last left it, which at n times the capacity admits n seconds of work (calculated).
