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

A rollover of 400 streams still holds writes for 100-260 ms. The election takes about 70 ms of that. The rest is every new shard
learning its dictionary through the JSON parser, in code that is not yet compiled. Seeding a shard with its predecessor's
dictionary would avoid that; it was not built.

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
