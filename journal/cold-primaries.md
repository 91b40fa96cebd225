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
  compile the branches of another schema. Other nodes [take the events that they replicate](#a-backup-that-coordinates-nothing).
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

`StartingNodes` now counts 60 survey rounds for each new session. Until then, no optional handover goes to that node from one that is offered 3% of the target rate or more. A [drain waits too, and a light load waits for the catch-up](bugs/handover-3-drain-hands-over-to-starting-node.md). A failure does not wait, but prefers a warm successor.
The count lives in the Raft leader's memory, and needs no new message. Its price is that a new leader takes all nodes of its first round for warm. New write shards ignore it, or the first nodes of a new cluster would get all primaries.

Three nodes took 45,000 events/s in 33 streams with 8 older generations. One was killed, and restarted after 20 s on two cores of its own. The runs alternated, on a busy machine.

| | It won its first primaries after, s | Worst p99 of 5 s from the restart on, ms | Refused events in the run |
|---|---|---|---|
| Before | 3-5 | 3,926, 12,427, 4,497 | 26,638, 68,477, 28,413 |
| After | 66-68 | 276, 399, 261 | 0, 0, 0 |

The first run before also had a backlog at the kill, which may account for some of its refusals.

## A backup that coordinates nothing

A handover to such a node [stalled writes for seconds](bugs/handover-1-cold-backup-stalls-writes.md). So could one to any other, because a node's first write to one of its own primaries ended its warm-up, however small that primary was.

Three nodes of two cores took 25,000 events/s in 33 streams, with TLS and a follower. Competitors took 22% of their cores, the data was in memory, and the Intel machine was shared. The primary was drained.

| The new primary's first 3.3 s, in one profile | CPU, ms | Cause |
|---|---|---|
| Validation | 940, of which 300 interpreted, in first-tier code or loading classes | It had never parsed an event |
| C1 and C2 | 420 and 340 | C1 has ordinary priority |
| Replication, transport and packer | 400, 330 and 260 | A fifth to a third was cold code |
| Column builds and flushes | 470 | |
| Store listings of the inherited shards | 240 | The first use of much of the S3 client. They now wait for 10 s |
| Scans for retried writes | 50 at most, in a profile of a kill | No target |

Coordinators' backoff is at most a quarter of the time that they have waited, and a new term ends it. [Standby connections](#changes) cover the handshakes, which this setup with one coordinator cannot show. The events had no ids.

| Change | Slowest bulk without it, ms | With it, ms |
|---|---|---|
| **Warm-up from replicated events.** Every 5 s a backup, or a follower's primary, reads up to 500 events from each of 16 write shards for the same warm-up. That ends once the node's own primaries have taken 100,000 operations | 980, 993, 637 | 294, 480, and 1,642 with the pause below |
| **Nomination on the successor's acknowledgement,** and not at the next tick. It removes up to 100 ms from the pause; a test shows that, but the runs vary more | 265, 530, 339 | The same three runs |
| **No optional work for 30 s** on a new write primary: no merge, column build or upload of an unsearched generation, and no sealing. Competitors took 42% of the cores, and validation had its own high priority | 219, 204, 305 | 209, 230, 249 |
| The same, where competitors took 65% | 1,890, 1,049 | 686, 1,227 |

Each row's runs alternated. The pause of 30 s shows no gain on a node with spare time. On the starved node, the p99 of the second 5 s was 1,843 and 551 ms without it, and 132 and 204 with it. It stays for that case, which is the fleet's.
It ends when the node takes no writes, does not apply to a search or an explicit request, and cannot recur within 30 s. Erasure and sealing therefore start at most 40 s later.

With all changes up to 6a55afc2, including the new thread priorities, the slowest bulk took 229, 187 and 301 ms. Release 0.4.0 took 815, 923 and 469 ms in the alternating runs, which had no frozen generations and no failed event.
So this setup does not reproduce the 3.5 s, which followed a kill; a kill at 15,000 events/s gave 2.1 s before the changes, and was not repeated after them.

The warm-up costs a backup 3.3 s of CPU time and about 2.3 s of compilation once, at idle priority but for C1, and is complete about 30 s after its first events. It reads through the view of id lookups, because a snapshot would count as a search and build the omitted columns.

One of the first 24 handovers had another fault. 1.5 s after it, the new primary's JVM stood still for 1.3 s, and lost its role. Every thread that woke used user time without progress, with no collection, safepoint or steal.
A spin on a lock of a preempted idle thread would look like that, and so would page faults of the host. It was not profiled, and ten profiled runs afterwards did not repeat it.

What remains is a pause of about 130 ms for the controller's commit and the election, and the backlog of that pause on the primary's cold code outside the warm-up. No method has a tenth of it.

## Which handovers pay, and to whom

A handover costs 0.2 to 0.5 s of all bulks, then the columns and a new upload of every unsealed file.

| Handover | Verdict |
|---|---|
| For `CPU_STEAL` | Too eager. On a fleet of 39 nodes, three primaries with 22 to 25% steal answered in 9 to 12 ms, and were impaired; such handovers cost 0.7 to 4 s. A primary now stays below 35% while it answers within twice the median time. That rule had covered only one of the two thresholds |
| For `SLOW_COMMITS`, or to a much stronger backup | Kept. They need four times the median latency, or 1.5 times the power, and have their own limits on repetition |
| To balance write primaries, as after a node's return | Kept. The source leads at least two sets more than the target, and a target that is starting waits |
| To a backup that is sealing | Not avoided. It took 294 ms in one run, as long as any other, and the backup now starts no further seal for 30 s |
| To a voter that leads another set | [Avoided](bugs/handover-2-election-doubles-a-primary.md) |

## The handshakes of a new primary

The primary of a new set had no standby connections. When the sixth run doubled its load, three of the four new primaries that were examined spent 0.9 to 1.4 s on the handshakes of 200 coordinators.
The old primaries fell to about a third of their rate for 5 s, because every bulk waits for all. A handover caused handshakes too: `WriteDetours` probes a silent primary on a connection of another purpose.

`measure_primary.py --handover --regions 2 --rate 12500` ran with data in memory, and a script opened 200 mutual TLS connections to the successor at its election. The script stood for the coordinators; the real one had no standby connection either.

| | Without the 200 handshakes | With them |
|---|---|---|
| Until half of them, and all, had finished, s | | 1.4 and 2.7, 1.3 and 2.3, 1.9 and 3.0 |
| CPU time of the handshake thread, s | 0.1 at most | 1.4, 1.4, 1.4 |
| Slowest bulk of the real coordinator, ms | 216, 386, 205 | 2,202, 2,357, 424 |

The newest handshake runs first, so the real coordinator's probably waited for all the others in two runs. Two earlier runs, whose script closed its connections and timed them wrongly, had bulks of 424 and 223 ms; the left column alternated with those and with the first on the right.

| Change | What it removes |
|---|---|
| Each coordinator connects to one more data node every 0.5 s in which it writes, starting after its own name | The handshakes at a split, once it has written for 100 to 150 s on 200 nodes (calculated) |
| It also opens the connection for probes to each voter | Those after a handover or a failover that takes over 250 ms |

The table shows what their absence gains; the changes themselves cannot be timed without 200 coordinators. On 200 nodes they raise a node's idle connection ends from about 50 to 470. Each pair exchanges a ping in 30 s, so a node handles about 16 a second (calculated).
Clusters of over 512 nodes connect only to voters. Sending the probes on the connection for writes was rejected, because an overloaded primary would then look like a failed link.

## What still stands in the way

A new primary still spends about 0.3 cores on compilation, and [one stall of the fleet](bugs/fleet-10-new-primary-queues-writes.md) has no known cause.
