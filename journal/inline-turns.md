# Fewer wake-ups, and a higher priority, on the way to an acknowledgement

## Problem

A bulk waits for twelve primaries of two cores. Such a primary's threads were switched in 4,600 times a second, and no Java method had more than 1% of its profile. The kernel's task switches and wake-ups had 15%.
Every frame, fsync and validated group woke the `replication` thread, which then woke the next thread. A backup's second answer also woke it while the next group was being validated. It then logged a part of that group,
and the rest waited for another pair of fsyncs on all three nodes.

On 39 machines, a primary whose cores were full queued writes for 1 to 3 s ([fleet-7](bugs/fleet-7-starved-validation-queues-writes.md)).

## Method

One replica set and one follower with TLS, on six Intel cores of a busy machine. The primary has two cores to itself, and all other processes share four. Bulks of 83 events in 33 streams arrive at random times.
Files are in memory, and each fdatasync sleeps for 0.7 ms. A run measures 30 or 40 s after as long a warm-up, and the builds alternated. No event failed and no answer was wrong.

| Load | Events/s | Competitors on each of the primary's cores | Meanwhile |
|---|---|---|---|
| Calm | 25,000 | 17% at nice 0, and 5% in real time | |
| Starved | 36,000 | 35% at nice -10, as the fleet's tunnel, and 15% in real time | A rollover, and the start of the seal |

The machine's speed varied by 20% between runs. The packer's code did not change, so CPU times are also given as multiples of its time.

## Turns on the thread that has the input

A lock now confines the protocol, instead of a thread. If the loop is idle, a transport thread handles a replication frame of up to 32 KiB itself, the log's thread a finished fsync, and a worker the records of its group. Each then flushes.
The loop's own thread keeps ticks, cluster states, large and packed frames, followers' frames, and whatever arrives while the lock is held or before the flush interval has passed.

| Calm, three runs each | 9377aa91 (two runs) | With the fixes after it | With inline turns |
|---|---|---|---|
| A request to the primary, mean, ms | 6.3, 5.3 | 6.3, 5.5, 5.1 | 5.2, 5.2, 4.6 |
| Its p99 | 19.6, 15.7 | 18.3, 17.0, 16.0 | 16.2, 17.1, 16.0 |
| Log frames a second | 287, 285 | 282, 285, 282 | 226, 227, 234 |
| Context switches a second on the primary | 4,710, 4,570 | 4,660, 4,630, 4,550 | 3,460, 3,430, 3,320 |
| On a backup | 2,350, 2,100 | 2,150, 2,180, 2,270 | 1,670, 1,670, 1,550 |
| The primary without its compilers, us per event | 20.8, 17.8 | 21.6, 18.4, 16.9 | 19.7, 19.1, 17.0 |
| Its workers, transport, loop and log, in packers | 5.0, 4.7 | 4.9, 5.0, 4.7 | 4.7, 4.6, 4.3 |

The counts fell by a fifth to a quarter. The gain in CPU time, about 6% of those threads, is near the noise, and the p99 did not move.

**Order.** An inline task never overtakes one of `execute`, so the frames of a sender, fsyncs and cluster states keep their order. It does overtake the records of a group that is still being validated.
That is the same history as that of a worker which is preempted just before it queues them. The protocol itself is unchanged.

**Cost.** A flush can now hold a transport thread, and so delay the node's other connections. It answers probes, which visit the active feeds, and sometimes writes a summary of all copies. Heartbeats and searches have transport threads of their own.

## Validation outranks other work

Validation shared `shard-worker` with applying and reading history, and had the weight of the packer, of HTTP, and of a starved flush or compiler. It now has its own pool, `write-worker`, with the weight of `transport`.
The VM thread, which runs safepoints and was queued for 11 to 20% of the time on starved primaries, has the highest priority. A node that may set nice -15 also lowers all its values by 5.

| Starved, three runs each, ms | Own pool, old priorities | Validation and VM thread raised | And all values 5 lower |
|---|---|---|---|
| p99 acknowledgement | 132, 63, 52 | 67, 46, 43 | 48, 40, 44 |
| p99.9 | 193, 101, 103 | 103, 84, 91 | 112, 84, 136 |
| p99 of the stage `queue` | 109, 39, 30 | 28, 19, 19 | 20, 16, 19 |
| p99 staleness of the follower | 405, 383, 393 | 470, 366, 379 | 419, 393, 400 |

The offset gains only where the cores are fullest, and one p99.9 was worse with it. With 33,000 events/s and competitors of 27% and 10%, the three p99s were 41, 37 and 33 ms (one run each).
Its cost is that a node outranks the ordinary processes of its machine. Not measured: a lasting overload of a small cluster, in which the controllers' threads now have a third of a validating thread's weight.

## What the fixes after 0.4.0 cost here

The first two columns above do not differ. In one pair of profiles, the request leases took 0.04 us per event on the primary and 0.02 on the coordinator. A further resolution of each name, for aliases, took 0.1 on the coordinator.
No budget, version or origin rule reached 0.02 us with generated ids. None of that was worth a change to those rules.

The [loss under overload](cost-of-the-fixes-after-0.4.0.md) did not repeat. The leader's nodes were stopped for 90% of the time, in periods of 0.1 to 1.5 s, while 48 or 64 clients sent bulks of 1,000. Both builds ran side by side.

| Acknowledged events, relative to 0.4.0 | One node per region | Three | Median |
|---|---|---|---|
| Sent to the leader | 0.90, 1.28, 1.12, 1.07 | 1.01, 0.72 | 1.04 |
| Forwarded by a follower | 0.63, 1.15, 1.01, 0.93 | 0.69, 3.19 | 0.97 |

These runs are too noisy to exclude a loss of a tenth. Counting shows what the leases do. No direct write expired. Of the forwarded events, 14 to 47% expired once in the first 20 s of the overload, and 1 to 17% later.
An expiry costs a second transmission and a second wait in the queue, but no validation. With one node, the p99 of forwarded bulks was 4.5 to 14 s, against 4.5 to 6.1.

## The main job on one machine

`bin/convoy bench --steady-state --streams 100 --rate 100000 --generations 0 --warmup-seconds 36 --seconds 25 --search-seconds 2` ran alternately on an otherwise idle virtual machine of 32 EPYC cores.
e79622fd has the changes above, the fixes after 0.4.0 and other speed-ups. The first run of 9377aa91 was cut off at a limit of 260 s, after waiting 403 s for the host's CPUs. No other run had a failed request or a wrong answer.

| Runs in order | 9377aa91 | e79622fd |
|---|---|---|
| `steady_cpu_us_per_event` | None, 215, 208 | 212, 197, 214 |
| During the load | None, 152, 151 | 150, 135, 153 |
| p99 acknowledgement, ms | None, 51, 48 | 48, 42, 60 |
| Wait for the host's CPUs, s | 403, 59, 5 | 27, 22, 90 |

The medians are equal, so these runs show neither a cost nor a gain.

## What failed

| Attempt | Result |
|---|---|
| Renewals that grow with the lease's age, in place of a larger `MIN_RENEWAL_NANOS` | Later expiries were 0, 0.4, 2 and 16% of the events, against 1, 3, 4 and 17%. Throughput followed the noise: direct writes, which never expire, differed as much. It would delay more 503s, and was reverted |
| The packer at idle priority | A scheduler trace of the calm load gave it 4 of the 200 ms a second that the write path waits for a core. Latency did not change in two pairs, and packing took up to 30% longer |
| `TCP_QUICKACK` off on the receiving end of replication | It halves the pure acknowledgements between two plain sockets, but a primary sent 380 a second with and without it. The transport's pings have probably put those sockets into that mode already |

## What stands in the way

- **The competitors.** In that trace, four fifths of the waits over 2 ms were behind the real-time process, often while the other core was idle. No priority changes that.
- **Packets.** Tunnels took 24% of a primary's cores in the full-size run. Records and their answers use one connection each, so about 450 of a primary's 2,400 packets a second are pure acknowledgements (calculated).
  Answering on the same connection would remove them, but changes the transport's ordering, flow control and failure detection.
- **Bulks that a write primary coordinates.** In that run, 2.5% of them took over 100 ms, against 0.6% on other nodes (62 nodes' samples). Raising `http` would also make the first 5 ms of every search the equal of validation, and was not tried.
- **Major collections.** With 67,200 shards they took 3 to 4 s at the median on a primary, against 1.2 s without history. One of 11.7 s, beside a seal, set the run's worst 5 s p99 of 498 ms.
  In five minutes, twelve primaries started 18 at 70% of the heap and 7 by the timer. A run with proactive collections and without history had 12 and 27 proactive ones, so those would mostly add to the number.
  A primary allocates about 4.3 KB per event, of which parsing takes 0.7, the request's decompression 0.4 and flushes 0.6.
- **A flat profile.** Of a calm primary's 25 us per event under the profiler, validation takes 4.4, packing 2.9, flushes 2.5 and decompression 0.8.
