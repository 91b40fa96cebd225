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

The probes alone nearly reach the goal. A follower's staleness is the sum of three probe intervals, and counts for idle generations too, so 200 ms for idle sessions would
spend most of the limit of 1 s. Sending a node's own probe with its answer to the same peer would save a quarter of those messages (calculated).

On 320 nodes with 67,000 shards, each scrape of `/metrics` also checked the policy of every index, for 4 us per event. The check is now repeated only after the indices or policies change.
