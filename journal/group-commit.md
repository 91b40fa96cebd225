# Grouping a primary's requests

## Problem

On 60 two-core machines, a primary took 300 requests a second of 83 events, and each became a log frame of its own: 285 fsyncs a second on every voter. The samples of [that run](primary-selection.md) give its roofline.

| Cores of a primary, of 2 | Measured | Depends on |
|---|---|---|
| Network tunnels and kernel | 0.36 | Requests |
| Transport, replication and log threads | 0.25 | Requests |
| Validation, applying and packing | 0.26 | Events |
| Flushes, sealing, uploads and compilation, at idle priority | 0.1-0.6 | Events |
| Stolen | 0.2, in episodes 0.5-0.7 | The host |

The work that an acknowledgement needs is 0.18 cores for events, and a tenth of the rest if a frame held ten requests. So the per-request costs are the largest part, at 2 ms each.

## How much headroom the limit needs

Bulks were resampled from that run's stage histograms, by the idle time of the primary in each 15 s, with round trips between calm machines (2.5 ms at p50, 10 at p99). The model is the coordinator's stages plus the slowest of 12 primaries.

| Primaries | Windows | Bulk p50, ms | p90 | p99 |
|---|---|---|---|---|
| All; the run itself had 49, 163 and 787 | 155 | 39 | 123 | 1,304 |
| Over 0.3 cores idle | 111 | 29 | 48 | 203 |
| **Over 0.7 cores idle** | 53 | 24 | 34 | **51** |
| The same with 6 or 3 primaries per bulk | 53 | 21, 19 | 31, 28 | 48, 42 |
| Full rate, under 5% steal | 38 | 24 | 35 | 55 |
| No time on the primary | | 15 | 23 | 35 |

The number of primaries hardly matters once each has 0.7 cores idle. Steal also delays the network, which the calm round trips omit, so these figures are optimistic.

| Way to that headroom | Cores gained (calculated) | Verdict |
|---|---|---|
| Strong machines | 0.3-0.4 | [Done](primary-selection.md) |
| Fewer log frames | Up to 0.2, and as much on each backup | Below |
| 15,000 events/s per set, and so two sets per group | 0.5 | The default stays at 30,000: every search would read twice the shards, and searches are most of the job's CPU time. A cluster that is bound by its writes' tail should lower it |
| 24 groups | 0.27, and twice the requests | No |
| Groups of the streams that share bulks | 0.4 where each client writes its own streams | Not built. The fleet's four drivers do that, but the main job does not |
| One fsync per frame, with a second copy of the batch | 0.03 | Not built: a new format for the rule that prevents lost writes |
| Followers pull from backups | 0.07 | Not built: leases, bootstraps and freezing all assume the primary |

## Choice

A small request that arrives while the previous group is uncommitted waits for that commit, for at most 8 ms. A fixed interval was rejected: it slows a sequential client down, and in the protocol loop it also delays the backups' answers.
A slow commit makes larger groups, so the cost falls when the machine is short of time.

`measure_primary.py --rate 25000`, one run each for 40 s on a busy machine:

| | Log frames for 11,800 requests | CPU, us per event | Acknowledgement p50 / p99, ms |
|---|---|---|---|
| Without | 13,340 | 29.2 | 8.9 / 45 |
| With | 11,292 | 27.7 | 9.3 / 51 |

That is its worst case, since the driver sends at even intervals and most commits end within one. With random arrivals and the fleet's commit of 4.4 ms, 300 requests make 165 groups (calculated).
There are more frames than requests because a backup's answer wakes the loop in the middle of a validation. [Inline turns](inline-turns.md) later ended that.
