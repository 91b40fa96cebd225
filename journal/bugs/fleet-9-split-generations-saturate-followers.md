# fleet-9: searches of large, split generations saturate the followers

Status: suspected

- **Found by** the [sixth run](../where-the-time-goes.md#more-load-on-21b39bf5), once. Kind: slow and failed requests. Trigger: twice the load, after [fleet-6](fleet-6-relief-comes-after-saturation.md) had given each stream several generations of 2 to 5 shards. It has no script.
- **How it showed.** Followers of 18 nodes of 8 cores computed for 65-70% of their time and were idle for 15%. The p99 of searches rose from 0.15 to 3.9 s, and 3,400 of 11 million got 429. No answer was wrong.
  Back at the single load the p99 stayed at 80-300 ms, and the followers took 240 us per event each, against 90 before.
- **Cause.** Not isolated: the streams had gained both shards and 350 million events. On one node at the single load, 338 copies were not yet covered by a term directory, and the collector took a fifth of the process's time.
  In its profile, searching segments was 34% of the search threads, looking up the directory 9% and loading blocks 10%.
- **Next step.** On one machine, compare streams with equal events in generations of one shard and of four.
