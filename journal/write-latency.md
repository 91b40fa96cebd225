# Batching, hops and hand-offs on the write path

[jvm-options.md](jvm-options.md) has the method and the two largest gains. CPU figures are from a busy machine, so only
paired runs compare closely. Byte counts are exact. Each row is one run.

## Batching delay against latency

**The protocol loop** flushed whenever it ran out of tasks. With bulks of 10, about 45% of the CPU was in the kernel, mostly
waking threads. The loop now averages at most one flush per interval, with a burst of 32 so that a lone write is not delayed.
One region, 16 streams, 15,000 events/s in bulks of 10:

| Interval | Context switches per event | CPU relative to the driver's | Replication B per event | Acknowledgement p50, ms |
|---|---|---|---|---|
| None | 3.7 | 7.4 | 100 | 7.3 |
| 0.5 ms | 3.0 | 6.8 | 95 | 8.3 |
| **1 ms** | 2.4 | 6.3 | 91 | 9.6 |
| 2 ms | 1.8 | 5.8 | 85 | 11.4 |

Paired at 10,000 events/s, 1 ms took the CPU from 270 to 241 us per event and the median from 7.7 to 8.5 ms.

**The follower's pull** happens once per tick. Three regions, 400 streams, 20,000 events/s (commit 97ba364):

| Tick | Zone and region B per event | Searchable p50 / p99, ms | CPU relative to the driver's |
|---|---|---|---|
| 30 ms | 349 | 100 / 169 | 33 |
| **100 ms** | 342 | 151 / 208 | 27 |
| 300 ms | 337 | 307 / 502 | 21 |

A tick's cost is per active shard, so it weighs far less at 150,000 events/s. 300 ms alone would use the 500 ms that the goal allows.

## Waits that bought nothing

| Wait | Change | Gain |
|---|---|---|
| A follower's backups learned of a commit with their next probe | The primary sends it at once, and a new feed starts without a probe | Searchable p50 / p99 from 175 / 280 to 142 / 208 ms; bytes +0.3% |
| A rollover waited for the follower's next catalog poll, up to a round trip | Polls overlap every 50 ms while nothing changes | From a rollover until its first event is searchable on all of west: 231-367 to 222-250 ms, 24 rollovers each on an idle cluster. The first of a JVM takes 530-610 ms either way |
| The loop's tick took each shard's lock to read its heap size, and stalled for up to 107 ms after a rollover | It keeps the previous value if the lock is taken | Not measured alone |
| Retries to a new shard doubled their delay past its election | The delay grows by a third | Not measured alone |

## Where a bulk spends its time

Temporary timers around each stage, with the thread's CPU time and run-queue wait for every stage over 15 ms. One region of
three nodes, its store, the emulator and the driver shared 10 cores of a machine whose load average was 30-80. CPU per event varied by
30% between identical runs. "Paired" runs shared those cores at the same time. 400 streams, 130,000 events/s, commit 2b37338:

| Stage of a bulk of 1,000 | Median, ms | p99, ms |
|---|---|---|
| Receive, parse, route and forward | 1.9 | 4.5 |
| Wait for a worker | 0.1 | 4 |
| Validate and encode a node's third | 1.9 | 5 |
| One fsync | 0.4 | 3 |
| On one primary, from arrival until its last commit | 6 | 35 |
| On the coordinator, in all | 11 | 51 |

No stage is slow by itself. In the 5 s intervals of a run without an older generation, p99 was 23-38 ms. The tail came from four
events, the last of which is in [jvm-options.md](jvm-options.md).

**Uploads in one tick.** Slow bulks came in groups one second apart. Every due upload started in the same tick on all three
nodes, and each costs about 55 ms of CPU in a young JVM, counting the store and the compilers. Each copy now checks at random times. The period
disappeared from the traces; the gain in p99 was within the noise.

**Validation waited for indexing.** Some requests took 40-55 ms with 2 ms of CPU and no run-queue wait. They shared a lock with the
apply, which on a searched copy indexes the tail. The lock protected nothing that the writer needs, so validation has its own. This
matters where the leader is searched, which the main job does not do. It was not measured alone.

**The rollover.** The guess that new shards are slow because they learn their dictionaries was wrong: the JSON parser had 0.3% of the
samples in the two seconds around it, and a bulk's validation rose only from 2 to 4-20 ms of CPU. Nor is there an election in the first
term. The loop took 20-30 ms to create 400 copies, and all bulks were held for 60-100 ms. They then arrived together, while the compilers took 2-3 cores,
and waited for a core or for a lock whose holder waited for one. Nothing was seeded.

| 60,000 events/s, two alternating runs each | Slowest bulk, ms | Bulks over 30 ms | 400 rollovers, s |
|---|---|---|---|
| Writes wait at the primary, all rollovers at once | 95, 110 | 8, 6 | 0.3-0.5 |
| Groups of 16 every 32 ms, writes are refused and retried | 47, 49 | 7, 5 | 0.8-1.0 |
| **Groups, and writes wait at the primary** | 30, 37 | 0, 2 | 0.8-1.0 |

The last column is from other runs. A node answers only when all shards of a request have, so every refusal had cost a whole commit.
When the rollover saturates the cores, groups help little: at 130,000 events/s the p99 of its 5 s was 85-285 ms with them and
105-204 ms without. Letting the old index take writes meanwhile was not built: a write that follows the rollover's response must reach
the new index, and a promotion must stop the old one at once.

**Thread priorities** for the compilers, flushes, merges and uploads were tried from outside the process, and dropped. `SCHED_IDLE` gave the
best run at 130,000 events/s (p99 40 ms, slowest 68 ms) and the worst (728 ms), presumably because the compilers starved. Nice 19 gave
75-117 ms, against 74-83 ms without.

**A longer flush interval**, 2.5 ms, halved the fsyncs at 130,000 events/s. It saved about 1 us per event and raised the median from 18 to 32 ms
(one run each; the second had a slower host). At 40,000-55,000 events/s, paired, neither 2.5 nor 0.25 ms changed the CPU.

## All changes together

The same region at 110,000 events/s for 30 s, 2b37338 and 55a278c alternately. The second includes changes to the codec and the tick.

| | p99 acknowledgement, ms | p99 of the rollover's 5 s | Slowest | CPU us per event |
|---|---|---|---|---|
| Before, 400 streams | 69, 45, 46 | 148, 198, 96 | 239, 251, 162 | 38.0, 37.8, 37.3 |
| After | 37, 34, 36 | 37, 49, 40 | 62, 70, 104 | 38.7, 38.8, 37.8 |
| Before, 16 streams | 29 | 43 | 67 | 31.7 |
| After | 30 | 28 | 63 | 33.3 |

So the tail improved and the home region's CPU did not. Keeping a tail's heap size in a field, in place of computing it at every tick and apply,
removed about 2% of the profile's samples, but no gain is visible in the total: the cache misses probably moved.

## CPU that is left

The home region takes 33-37 us per event without the compilers: workers 10-11, replication 5.6, transport 5.3, HTTP 3.3, log 2.4,
flushes 2.2, uploads 1.5, merges 0.7. No Java method has more than 2% of the samples. Over a tenth is spent parking and waking threads.

Most of the benchmark's deferred flush is not flushing. Flushing 800 shards of one region took 83 s of CPU: 15 s to write segments,
8 s to index tails, and about 45 s for 2,400 S3 requests with their store, compilation and Raft entries. A run of a minute pays that for as many
shards as a real cluster does in two hours. A first upload no longer lists the shard's objects, which took the nodes' upload threads from
2.9-3.2 to 2.5-2.7 us per event at 40,000-55,000 events/s (unpaired).

## Repacking for followers

Commit 97ba364 can send replication and following through each connection's zstd stream. With 400 streams, region bytes fell
from 73.8 to 67.6 per event and zone bytes from 268 to 248, or 8% in all. CPU was 4% higher, which is within the noise of unpaired
runs, and each connection holds 519 KB more. It is off because bytes meet their goal with room and CPU does not. At cloud prices,
27 B is worth more than the CPU, so a deployment that pays for traffic would choose otherwise.

Commit 1e6cd6a transposes a frame's records into a stream per field and byte, compresses each with zstd, and restores the exact
bytes without the shard's dictionary. It ran on the frames that a follower pulls every 100 ms at 150,000 events/s, outside the
protocol. Per event and region crossing, record headers included, three passes:

| Streams | Connections | Records, B | zstd per frame, B | Columns, B | Pack and restore, us |
|---|---|---|---|---|---|
| 16 | 3 | 31.6 | 30.9 | 27.1 | 2.5-2.7 |
| 16 | 16 | 31.6 | 31.0 | 28.9 | 2.4-2.8 |
| 400 | 3 | 34.3 | 32.2 | 27.9 | 2.6-2.8 |
| 400 | 9 | 34.3 | 32.7 | 29.0 | 2.6-3.0 |
| 400 | 400, as between large clusters | 34.3 | 34.0 | 45.6 | 2.7-3.2 |

Two crossings save 9-13 B, or 3-4% of the job's bytes, for 5 us, or 5% of its CPU. With a shard per connection the streams are too
short, and it loses. It was reverted.

## Skipping the forwarding hop

An event with a generated id may go to any shard. The same commit can send it to a shard whose primary is the receiving node,
which needs one shard per node. Paired, one region, 16 streams, 20,000 events/s and 400 searches/s:

| | Forwarded B per event | Workers, replication, transport and log, us per event | Search and HTTP threads | Acknowledgement p50 / p99, ms | Searchable at home p50, ms |
|---|---|---|---|---|---|
| **One shard, forwarded** | 38.5 | 27.7 | 24.4 | 22 / 53 | 28 |
| Three shards, local primary | 0 | 18.6 | 27.5 | 18 / 45 | 48 |

Writes gain 9 us. Searches visit three shards and lose 3 us at a quarter of the main job's search rate, so about 13 us at the full
rate (extrapolated). On 200 nodes, one primary per zone would save the bytes but not the hop, and would triple the shard count.

A coordinator that is also a backup receives each event twice, as JSON and as a record. In commit 1e6cd6a such a backup encodes the
events itself and compares the result with the primary's, outside the protocol. It omits 31 B per forwarded event for 3.6 us with 16 streams,
and 30 B for 6.1 us with 400. There, 86 of 222,741 records differed, because the encoders had seen different events, and would
have to be fetched again before the acknowledgement. On three nodes that is 20 B per event, or 7%, for 2.4-4 us. On 200 nodes the
coordinator is a backup of 1% of the shards (calculated). It was reverted.

## Thread hand-offs

| Change | Paired result | Kept |
|---|---|---|
| One transport thread instead of two | Bulks of 10: 400 to 373 us per event, 12% fewer context switches | On nodes with at most four cores |
| Validate small writes on the thread that receives them (b9149d3) | Bulks of 10: 394 against 400 us; 5% fewer context switches | No |
| Apply the records of unsearched copies once per tick (5947b62) | 400 streams: workers 9.3 to 8.9 us, total unchanged | No |

With bulks of 1,000 the profile is flat: of the home region's CPU, validation and encoding take 11%, the replication loop 14%
(cache misses on 250 shards per bulk), zstd 3% and routing 2%.

## Other workloads

**Client ids** cost 709 B per event. A UUID was 37 B of text on each of eight crossings, and a create sent its source to every
generation of the retry window, which is two or three in the benchmark. UUIDs, hex and Base64 are now stored as bytes, and a
rolled-over generation gets only the id. The result is 482 B, against 308 without ids in the same setting. By calculation, packing
gives 160 B of the gain and the omitted sources the rest. The goal of 400 is out of reach this way: 16 random bytes on eight
crossings are 128 B.

**TLS** at 20,000 events/s and 500 searches/s: 143 against 145 us per event, and 303 against 300 B.

**2 KB events** cost about 7,700 B until their text was stored as words; see [record-codec.md](record-codec.md).

## The stages in the metrics

These are the values of the label `stage` of `convoy_write_stage_seconds`. A bulk on its coordinator: `receive`, `parse`, `route`, `primaries`, `render`. Each of its requests to another node: `primary_request`, and on that node `queue`, `validate`, `loop` (waiting for the replication thread), `commit`, `respond`. A log frame: `fsync`. A frame for followers: `packer_queue`, `pack`.
