# Keeping sealing away from writes

## Problem

Twelve primaries take all writes of a large cluster, and each sealed its own generations. On 60 two-core machines at 300,000 events/s, sealing took them from 43% to 63% of their cores, and the p99 acknowledgement
of each 5 s from about 200 ms to 250-1,100. Their backups used 20%. A longer stall in that run came from a handover to a cold node, and not from sealing.

Reading the code showed a worse case, which that run's small generations could not reach. Flushes, merges and compactions share a tenth of the heap, and a sealed file could take all of it. On a 4 GiB heap that is 10.7 million
events, so no shard of the node could flush for over 80 s (calculated).

## Flushes pass rewrites

Merges and compactions now share three quarters of the budget, and wait for that part before they queue for the whole. A smaller file alone would not do: the semaphore is fair, so a merge that waits for a
compaction would hold up every flush behind it. `CompactorTest` has that case. A generation on a heap below 6 GiB gets up to a third more files.

## Who seals

| Option | Verdict |
|---|---|
| Spread the starts further | Seals already run one at a time, over half the delay. The work is a third of a core all hour (calculated) |
| Limit a seal to a third of a core | On those machines it got about 0.4 cores at idle priority, so the limit would change nothing |
| Hand over at the rollover | The new primary's hot files differ, so it would upload the whole generation again before it may compact |
| A backup seals without being the primary | Only a term's primary may record a commit, and no copy takes files from a peer |
| **Hand over between the upload of the reset and the compaction** | Chosen. Every state on the way existed before |

The primary offers the work once, and the controller accepts if a backup has under a quarter of its load as a primary. A set always gets the same backup, so the other one keeps commits fast. The primary waits for at most 20 steps, and
then seals by itself. The balancer of rolled-over primaries now leaves large unsealed generations alone. It used to move them at any time, at the price of that second upload.

At first the controller also required all three voters to be healthy. On 39 home nodes, of which 7 had `CPU_STEAL`, 5 of 14 write primaries then sealed their whole generation, at a quarter to half of a core for a minute.
That the impairments were the reason is inferred from their sets. An impaired backup is now only excluded as the target.

Only generations of 100,000 operations were offered at first. With a rollover after a few minutes most are smaller, and in the sixth run write primaries sealed those with up to 0.4 cores. The limit is now 10,000.
On one set at 25,000 events/s, with 40% of the cores taken, backups then sealed 33 of 33 generations instead of 3. Over the 33 s of sealing the primary used 0.57 cores instead of 0.88, and the run's p99 acknowledgement was 42 ms instead of 52 (one run each).

The price is an election per generation, and building the columns that the backup has [omitted](omitted-columns.md).

Random seeds seldom get an offer accepted, because they force most compactions and keep every node equally busy: 120 seeds of `--freeze` had 10 handovers. `ScriptedSealingTest` therefore
crashes either node, or fails the region over, during one. With a controller that accepted every offer, 300 seeds each of the default mode and of `--freeze` passed, with 1,627 handovers. On two regions of real processes,
a backup sealed a generation of 201,000 events, the follower's file equalled it, and no answer was wrong. The gain in latency has not been measured.

## The fixed cost of a generation

Creating and sealing 67,200 tiny shards took 14 minutes, at the pace of the store. Requests per shard and region, counted in the code:

| Change | Store requests | Raft commands |
|---|---|---|
| Before, with seven rounds of `_forcemerge` | 18 | 8 |
| Queued uploads share one stored position | Up to -1 | Up to -1 |
| Backups read sealed files without a pin, and take one only if an object is missing | | -4 |
| The collection does not repeat the listing of an upload that left nothing | -1 | |
| A forced merge of a sealed shard uploads nothing, and so lists nothing | -4 | |
| After | 12 | 3 |

On one region of three nodes and four cores, the third round of 400 generations took 13.0 s before and 9.5 s after (one run each). Per generation, the nodes took 70 and 52 ms without their compilers, the store 15 and 11 ms,
and the state advanced by 1.2 and 0.7 versions. What is left is flat: a sixth is the S3 client, and no other part has a tenth.

| Not built | Reason |
|---|---|
| No upload before a small generation is sealed, which saves five requests | Elections and rebuilds rely on a stored commit beyond the compaction point. With the default delay, the generation has long been uploaded |
| Small files inside their manifest | It halves the requests of tiny shards only, and every reader of a commit would have two cases |

## The CPU per event

Sealing's profile is flat too: 24% copies rows, 28% verifies them, 23% writes fields, and no method has 4%. All of it, over three regions, costs less than one byte per event, so the time went into [bytes](values-stored-once.md).
Only a generation of one file gets the [leader's digest](sealing-cpu.md), because larger ones are cut where each region's segments end. At the target rate, that excludes about half of the events (calculated).
