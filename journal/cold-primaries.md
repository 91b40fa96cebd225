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
