# A backup that becomes primary

## Problem

Handovers and splits were meant to relieve a slow primary, and made the fleet slower. `benchmarks/latency/measure_primary.py --handover` shows why. It ran at 15,000 events/s with TLS, two backups and a follower.
Competitors took 30% of the primary's two cores, and all other processes shared two more. After the handover, acknowledgements took **5 s, for 15 s**.

| Threads of the new primary | CPU seconds in those 17 s, before | After | Cause |
|---|---|---|---|
| Workers | 4.3 | 2.9 | A backup never parses or encodes an event |
| Column builds | 2.8 | 2.6 | A backup omits columns. The build competed as an equal, because the cores were full |
| Packer | 1.8 | 1.0 | Cold as well |
| Compilers | 2.1 | 3.0 | |
| p99 acknowledgement of the following periods of 5 s, ms | 3,514, 5,124, 5,464 | 766, 51 | |

Each column is one run, and the profile before is from a second one.

## Changes

- **Warm-up from real writes.** Every node behind the load balancer coordinates bulks. It copies 2 MiB of them, and validates, applies and packs them 400,000 times in shards that exist only in memory, at idle priority. Synthetic events at the start would
  compile the branches of another schema. A follower's nodes coordinate no bulk, and have [their own warm-up](takeover.md).
- **Background work keeps a low weight.** One starved interval used to make all background threads equals until the cores had been idle for a second, which a running merge or seal prevents. They now get a tenth of the weight,
  try idle priority once a second, and become equals only after 30 s. The compiler and flushes become equals at once. A wait for a lock lifts only its owner.
- **Standby connections.** The accepting side of a mutual TLS handshake took 10 ms of CPU time in a JVM's first 20, and 3 ms after 300. With 200 coordinators that is a second on the new primary's only transport thread (calculated).
  Coordinators therefore connect to the backups in advance, at random times. That adds 9,600 connection ends, whose timers now share one wake-up per node.

## What failed

- The packer at nice 5 took 50 ms per frame instead of 16, and over 250 ms at p99, which followers see as staleness. It stays an equal.
- The guess that workers wait for the locks of idle threads was wrong: a recording of waits over 15 ms showed none.

## A restarted node

In the [fourth fleet run](where-the-time-goes.md), writes halved 55 s after a zone had lost its power. That was when its restarted nodes registered. Within 1 to 4 s they won the primaries of loaded sets, some before they listened for HTTP,
and while they were catching up. The first came from primaries that were impaired by `CPU_STEAL` and had evidently had no usable backup; more followed from other nodes. On three of the new primaries, requests waited 200 to 1,100 s in sum for a worker, within about 12 s.
The fault reproduces with few generations.

`StartingNodes` now counts 60 survey rounds for each new session. Until then, no optional handover goes to that node from one that is offered 3% of the target rate or more. A drain or a failure does not wait, but prefers a warm successor.
The count lives in the Raft leader's memory, and needs no new message. Its price is that a new leader takes all nodes of its first round for warm. New write shards ignore it, or the first nodes of a new cluster would get all primaries.

Three nodes took 45,000 events/s in 33 streams with 8 older generations. One was killed, and restarted after 20 s on two cores of its own. The runs alternated, on a busy machine.

| | It won its first primaries after, s | Worst p99 of 5 s from the restart on, ms | Refused events in the run |
|---|---|---|---|
| Before | 3-5 | 3,926, 12,427, 4,497 | 26,638, 68,477, 28,413 |
| After | 66-68 | 276, 399, 261 | 0, 0, 0 |

The first run before also had a backlog at the kill, which may account for some of its refusals.
