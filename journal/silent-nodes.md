# Silent primaries and failed links

## Problem

A paused primary stopped all bulks for 2.3 s, of which 2 s were the failure detector's timeout. A link that failed in one direction stopped one coordinator's bulks for 15.6 s: a
read timeout of 5 s, and three probe rounds of 3 s. The goal was 1.5 s for both. But [three times the capacity](sustained-overload.md) must still cause no election, and it pauses nodes for up to 1.4 s.

## Silence

| Option | Outcome |
|---|---|
| A fixed timeout of 1 s | Below the pauses of an overloaded node |
| A timeout from the distribution of a node's own heartbeat gaps | Misses that the controller or its link is the slow one |
| **1 s while the cluster is calm, otherwise 2 s** | Chosen |

Calm means that no gap of the last 10 s has exceeded 350 ms: neither in the controller's own ticks, nor in the heartbeats of the silent node, nor in those of most others.
A node whose writes queue counts as late too. That rule, and that a controller never finds itself silent, follow from one overload run on four cores, in which the Raft leader's own heartbeats were late and it replaced its primaries.
The leader polls an overdue node every 10 ms, since its tick of 200 ms was most of the rest of the delay.

## Links

| Option | Outcome |
|---|---|
| Shorter probe rounds | The controller learns of the link from a closed connection, after 5 s. The cure then takes the primaries of two healthy nodes |
| Send each write again through another voter after 1 s | Doubles the load of a primary whose queue is 1 s long, which is every overloaded one |
| **Probe directly and through a relay, and detour only if the two differ** | Chosen. A slow or paused primary answers both probes late, and gets nothing twice |

A coordinator probes after 250 ms without any answer from a node, and detours 300 ms after the relayed answer. The abandoned requests are retried as after a broken connection.
The controller still impairs both ends later, because the link also carries replication and searches.

## Results

Measured with `benchmarks/faults/measure_faults.py` on four shared cores. No bulk failed, and the history was correct.

| Fault | Slowest bulk before, s | Afterwards, s |
|---|---|---|
| A primary is paused | 2.3 | 1.19, 1.30; 3.1 in a cluster that was still warming up |
| It is paused for 1 s of every 2 | 1.5 | 1.25 |
| The Raft leader is paused | 3.7 | 2.9 |
| A link fails in one direction | 15.6 | 0.71 |

`sustained_overload.py --rollover` ran three times, on four cores that other work shared, which is half of its usual size. The first run had 871 elections, all from `SLOW_COMMITS` ([slow nodes](slow-nodes.md)). In the second, the Raft leader
found itself silent, the Raft term changed once, and 180 of 400 rollovers got 503. The third, with both fixes, had no election and recovered in 13 s. In it, 30 bulks had items with 503 because a retry met a full queue;
what caused those retries is unknown, and 93 samples showed no detour.
