# Where the time goes at full size

## The question

On one machine the main job keeps its latency limits. On 200 home machines with short histories and no TLS, 0.3.0 acknowledged in 154-165 ms
at p99, against a limit of 100, while 164 machines were idle. One machine cannot show why: it has neither 200 coordinators that each see one
bulk a second, nor machines of different speeds, nor a cluster state that 320 nodes copy.

1. With 200 + 60 + 60 nodes, TLS and 168 generations, which stage of a bulk and of a search takes the time, on which machines, and why there?
2. What breaks first at twice the load?
3. What does a region failover cost with 67,000 shards, at full load?
