# From 9 to 329 machines

docs/performance.md has the results of the largest runs. This entry has the steps and what went wrong.

**9 nodes of 4 cores.** Writes held 200,000 events/s, while searches saturated at 10,000/s. At 60,000 events/s, power was cut
on one home node, one follower node and then all nine: the counts held all 5,617,000 acknowledged events. Losing one follower
node raised p99 search to 1.0 s for one 5 s interval, and to 2.7 s as it rejoined; the goal is 50 ms.

**30 nodes of 2 cores.** Saturated at about 250,000 events/s and 8,000 searches/s. Sampled Convoy processes used 0.8-1.3 cores
while the median machine was 93% busy; tunnelled networking is the likely rest. The hottest stream's four new shards all
landed on the same three of east's nine nodes, which remains unfixed.

**An oracle error.** The first region failover reported 19,436 wrong answers. The oracle read `staleness_ms` and ignored
`incomplete`, which is how a response says that a dark leader's last writes are missing. With that corrected, the failover at 329
nodes had none in 315,000. A review found the correction too loose, so it now needs `--allow-incomplete`.

**329 nodes.** A bulk of 1,000 events waits for the slowest of more than a hundred primaries, so its median, 69 ms, is a single
node's tail. One sampled node had GC pauses of 12-38 ms and tasks waiting for a core 40% of the time. Fewer, larger nodes should
do better: nine nodes on one machine have a median of 13-15 ms at half the rate. Throughput per node does not scale either:
600,000 events/s is 3,000 per node, against about 21,000 on 12 nodes, although the drivers may have been the limit.

**Paused followers.** Store disks limited the gap to about 100 million operations. The leader's median 5 s p99 acknowledgement
was no higher during either catch-up (about 100 ms) than during the pause (about 120 ms). Follower searches suffered: p99 was
18 s over the run, and 12 of 926,000 failed. All regions ended with exactly 138,000,000 events.

**Twenty search replicas** joined a shard of 13 million events that took 40,000 events/s, on 23 machines with the store capped at
2 Gbit/s. Over the nine-minute run p99 acknowledgement was 55 ms and no answer was wrong, but p99 search was 13 s. The
per-interval figures were not kept, so the ratio to normal is unknown. The suspect here and on paused followers is the same: a
copy serves once it has applied its backlog, but applying defers indexing to the first searches. It should index first.
