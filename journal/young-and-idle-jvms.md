# Young and idle JVMs

## Young

A node's JIT compilers take over 100 CPU seconds, so a restarted node is slow for minutes. JDK 25 can store loaded classes and method profiles in an ahead-of-time cache.

| Three nodes on four EPYC cores, two alternating runs | No cache | Cache |
|---|---|---|
| CPU seconds until the cluster is ready | 23.7, 20.2 | 11.2, 14.6 |
| The same after 31 s at 10,000 events/s with searches, a flush and a seal | 190, 188 | 154, 163 |
| Median acknowledgement in that time, ms | 31, 39 | 21, 29 |

The cache was trained on another seed of the same workload. A steady state gains nothing.

| Option | Verdict |
|---|---|
| Ship a cache in the release archive | It fits only the JDK build that wrote it, and the archive has no JDK |
| Train at the first start | The training takes four cores for two minutes, beside a node that is just catching up |
| Record the node's own first run | A JVM writes the recording only when it exits in order, and records more slowly meanwhile |
| `bin/train-jvm` at installation (chosen) | The cache's name has a checksum of the jars, the JDK and the options, because the JVM itself accepts a cache of other jars |

The training has one region, so it leaves out the code of following.

With G1 and a heap of 32 GB or more, the JVM logs an error and starts without the cache. `bin/train-jvm` trains for the collector of the node, so ZGC uses it.

## Idle

Two regions of five nodes held 100 streams of three generations. A data node without a controller took 27 to 36 millicores, against a goal of 15. Each wake-up of a thread
cost 55 to 110 us on that virtual machine, whatever it did, so the count of wake-ups decides.

| Source | Wake-ups per second | Millicores | |
|---|---|---|---|
| The search timer's wheel, from a node's first search on | 100 | 5.5 | Removed: the wheel exists only while it is used |
| Freshness probes with five or six peers: transport and the replication loop | 150 | 14.5 | Kept |
| Heartbeats to three controllers | 55 | 6.5 | Kept |
| Scrubbing, store maintenance, and the timers of writes and the disk | 25 | 4 | Kept |

Afterwards such a node still took 27 millicores in four of four samples, because the sampler of a node's load had meanwhile added 50 wake-ups a second and 4.5 millicores.

These changes followed. The figures are per data node on a busy machine, one run each.

| Change | Gain by itself |
|---|---|
| Heartbeats to all controllers leave together, from the I/O thread | 55 to 30 wake-ups a second, and 7.5 to 5.6-6 millicores |
| The timers of writes run only while a write is pending | 20 wake-ups, 1.5 millicores |
| A session of frozen copies alone probes every 45 s | All probes of such a session. Frozen copies have no staleness to bound. Not measured by itself |
| Dropped: the idle ticks of all nodes at the same wall-clock instants | 54 to 51 wake-ups, and no CPU time |

**The goal is missed.** A node with 100 idle write indices in two regions of six nodes went from 38 to about 35 millicores without the compilers, half of it for probes.
In one region of twelve nodes with 5,050 frozen shards and one write shard, a data node took 17.8 to 19.2 millicores in three samples of 45 s. Compilers were still 3.1 to 3.6 of that,
heartbeats 4.5 to 5.3, and replication with its transport 4.8 to 5.6. The shards were empty; scrubbing at 8 MiB/s would add 5 to 8 (calculated). 70,000 shards and 200 peers were not measured.

The probes of write indices alone nearly reach the goal. A follower's staleness is the sum of three probe intervals, and counts for idle generations too, so 200 ms for idle sessions would
spend most of the limit of 1 s. Sending a node's own probe with its answer to the same peer would save a quarter of those messages (calculated).

On 320 nodes with 67,000 shards, each scrape of `/metrics` also checked the policy of every index, for 4 us per event. The check is now repeated only after the indices or policies change.
