# What the fixes after 0.4.0 cost

Each bug's file has its own cost. This entry has the measurement of the main job, and the waits that an operator can meet.

## Speed

`bin/convoy bench --streams 400 --rate 150000` ran three times for each build, alternately, on a virtual machine with 32 EPYC cores and no other work.
The candidate was 797e3ae6. It has the request leases, but not their later caps or the [compilation budget](compilation-budget.md). No run had a failed request or a wrong answer.

| Run | Build | CPU per event under load, us | In all, us | p99 acknowledgement, ms | p99 search, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 141 | 231 | 107 | 80 | 257 |
| 2 | Candidate | 133 | 215 | 104 | 53 | 116 |
| 3 | 0.4.0 | 132 | 222 | 533 | 329 | 378 |
| 4 | Candidate | 164 | 280 | 472 | 5,050 | 1,852 |
| 5 | 0.4.0 | 146 | 229 | 451 | 692 | 385 |
| 6 | Candidate | 127 | 210 | 46 | 18 | 49 |

The candidate's median of 133 us lies within the release's range, so these runs show no cost and no gain. The host's other tenants set the latencies: only run 6, which waited least, met the limits.
A cost of a few percent would not show. Bytes between zones were 199-211 per event against 202-210.

Not measured with alternating runs:

- **Overload.** With a throttled leader on a busy machine, one run acknowledged 17% fewer events than 0.4.0, and 29% fewer forwarded ones. Twelve later pairs [did not repeat that](inline-turns.md#what-the-fixes-after-040-cost-here), but slow forwarded writes do outlast their [leases](request-leases.md).
- **Catalog changes.** Each Raft batch takes a second fsync, for the [marker](raft-files.md).
- **Snapshots.** An unchanged one of 3,500 shards took 1.8 s instead of 0.7 s, in one run each. A deletion reads its index's objects once, calculated at 10 s per GB.

## The main job after the speed work

Three alternating runs each, on a host that withheld 2 to 7% of the CPU time. No request failed, and each release kept the latency limits in only one run. The manual's bytes between regions are from these runs.

| | After the speed work | 0.4.0 |
|---|---|---|
| p99 acknowledgement, search and until searchable, ms | 60-118, 31-62, 314-468 | 45-520, 17-866, 256-1,466 |
| CPU per event under load and in all, us | 127-137, 215-237 | 130-167, 220-269 |
| Bytes per event between zones, and between regions | 200-205, 40 | 199-209, 40-42 |

## The main job with the later fixes

The same comparison ran with 569c3f54, which adds `WriterLock`, `BoundedNamesJsonFactory`, shared mappings, `MappedFile` and `SearchThrottle` to the hot paths. There were no warm-up runs.
Each run checked 1.25 million searches and met the latency limits. None had a failed request or a wrong answer.

| Run | Build | CPU per event under load, us | In all, us | p99 acknowledgement, ms | p99 search, ms | p99 until searchable, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 136.7 | 222.5 | 71 | 36 | 362 | 70 |
| 2 | Candidate | 126.4 | 210.3 | 55 | 17 | 319 | 20 |
| 3 | 0.4.0 | 127.1 | 208.8 | 42 | 14 | 252 | 6 |
| 4 | Candidate | 128.5 | 210.4 | 48 | 16 | 253 | 9 |
| 5 | 0.4.0 | 131.9 | 216.5 | 62 | 25 | 358 | 37 |
| 6 | Candidate | 129.9 | 212.7 | 58 | 19 | 265 | 50 |

The candidate's median of each figure lies within the release's range, so these runs show no cost and no gain. Runs 3 and 4 waited least for the host: there the candidate took 1% more CPU, and its p99s of acknowledgements and searches were about 15% higher.
One pair does not resolve a cost of that size. Bytes between zones were 198-201 per event against 199-201, and the disk usage was the same.

The limits apply to a whole run. In the 5 s after the rollover, the p99 acknowledgement was 81-148 ms against 68-125, and the p99 search 30-58 ms against 25-77.

## Query shapes

The 236 shapes of `benchmarks/queries` ran unsealed and sealed, without result caches, on 0.4.0 and on 588de87c, which has the compilation budget and [three small gains](first-searches-after-a-seal.md). Each data set had a node on four of 32 EPYC cores.
The builds alternated five times. A case is the median latency of one client in 0.15 to 0.6 s, so single cases are noisy. Answers were not compared.

| Candidate over 0.4.0 | |
|---|---|
| Geometric mean of the 472 medians; unsealed, sealed | 0.968; 0.965, 0.970 |
| By data set | 0.94 to 1.02 |
| Geometric mean of each pair of runs | 0.97, 0.88, 0.99, 1.00, 0.99 |
| Cases over 5% slower; over 5% faster | 74; 194 |
| Cases whose five runs were all 5% slower than all five of 0.4.0 | 0 |

Eleven shapes with ratios up to 1.24 then ran on two nodes that took each request in turn. Sealed, their ratios were 0.95 to 1.05. Unsealed, where the nodes' segments differed, they were 0.95 to 1.10, and 1.20 for `orders: named queries`.
The candidate on both nodes gave 0.93 to 1.10, the highest for that shape too. So the fixes cost under 5% on average, and **a cost of up to about 10% in a single shape is not resolved.** Nothing was changed.

## Availability

| After | What waits or is refused | Entry |
|---|---|---|
| An attempt of a write gets no response | Its 503 comes 1 to 8 s later, once the attempt has expired | [request-leases](request-leases.md) |
| A leader with followers boots while its store is down | Fresh reads, until the store answers | [known-23](bugs/known-23-restored-leader-complete-while-store-is-down.md) |
| A promotion with an absent member | Expiry and compaction, for up to 12 h | [promotion-leases](promotion-leases.md) |
| A deletion that a member lacks | Its disk space, and creations at a limit | [catalog.md](../docs/catalog.md#when-a-change-is-acknowledged) |
| A merge of conflicting mappings | Fresh reads of those fields, until `accept_loss` | [known-19](bugs/known-19-conflicting-mappings-hide-document.md) |
| A merge that splits a name | Fresh reads of that name, until one side is deleted | [names-in-writes-and-merges](names-in-writes-and-merges.md) |
| A follower is cut off | Writes that would create a local index | [names-in-writes-and-merges](names-in-writes-and-merges.md) |
| A tail is outstanding | The compaction of a shard in which a versioned write replaced unversioned values | [operation-sets](operation-sets.md) |
