# Keeping cheap searches fast beside expensive ones

## Problem

Searches shared one first-in, first-out pool with a thread per core. Four heavy aggregations on four cores raised a cheap one's
median from 2 ms to 4,453 ms, and a search whose client had left used 30 more CPU seconds.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Estimate the cost and choose a pool | The cost depends on the matches. The same aggregation takes 1 ms or 10 s |
| Many more threads | Every started aggregation holds its buckets, so searches that used to queue would get 429, and writes would lose their share of the cores |
| Time slices, or virtual threads that yield | The same heap problem: all searches are in progress at once |
| Always restart a slow search in a second pool | Searches of 5 to 20 ms would repeat much of their work even on an idle node |
| **A feedback queue that demotes a running task, and restarts it only if the lower level is full** | |

With two levels, four long searches would still block one of 20 ms, or a cheap one that a garbage collection made look slow. Hence
three. A task is demoted by the thread that needs its slot, not by itself, because parsing and query compilation have few deadline
checks. Ages are wall time: CPU time would not see a search that waits for the disk.

## Searches with 50 aggregations

Beside searches with five `percentiles` aggregations the cheap p99 was 21 to 25 ms, but with 50 it was 58 ms. The first guess was that heavy
searches check their deadline too rarely. The collector's log showed the main cause instead.

| Finding | Fix |
|---|---|
| Each distinct value had a counter object, up to 1.6 million in four searches. Young collections that copied them took 60 to 97 ms | Primitive arrays |
| By reading: a pause makes a cheap search look slow. Demoted into a full level, it is preempted and waits up to 250 ms | It may pass 32 more deadline checks |
| Each deadline check of a demoted search took the scheduler's lock, for which HTTP threads waited 1.7 s in a ten-minute soak test | A volatile flag per task |
| Rounded doubles end in zeros, which the map's hash function sent to a few slots | Reversed bytes. Four clients finish 10 to 12 searches per run instead of 4 |

| Version | Load average | Cheap p99 in the warm-up, ms | Later runs, ms | Heavy searches per run |
|---|---|---|---|---|
| Before, first-tier compiler only | 53 to 61 | 116 | 20.9 | 0 |
| Before | 30 to 33 | 83 | 30.4, 25.2, 11.7 | 0 |
| Primitive arrays and no lock | 23 to 48 | 190 | 25.4 | 4 |
| All four fixes | 24 to 31 | 58 | 23.3, 15.7, 9.3 | 10, 12, 12 |

Each row is one process, and the versions did not alternate, so other work on the same cores explains a part of the differences. Test
clusters run only the first-tier compiler, which the benchmark had inherited. It now uses the optimizing one, as a deployed node does.

## Cancellation

A cancellation is polled at the deadline checks. Listeners were rejected, because an `_msearch` would register 10,000 of them on one
connection. The remote side is polled on the hedging timer's wheel, so a fast search wakes no thread for it. After a disconnect the node
now uses 0.7 CPU seconds in the next ten (one run).

The first plan treated the end of the client's input as a disconnect. The HTTP tests themselves half-close their sockets, as `nc` does,
so a read gets 250 ms. Netty's epoll transport also failed a connection when reading was switched back on after the end of its input,
which lost the last pipelined request.

## Cost on the fast paths

Two nodes, before and after each commit, took turns at 400 bulks of 1,000 events with a flush, and at 12,000 term searches on one
connection. The figures are medians of process CPU over six rounds after three warm-up rounds. Other work kept the machine at twice its
cores, and rounds differ by 20%, so a change below about 5% is not resolved.

| Commit | us per event, before and after | us per search, before and after |
|---|---|---|
| 2faa1b9: the scheduler, accounts and sliced responses | 5.25, 5.4 | 70, 69 |
| b8e8976: sampled tail estimates, dictionary accounts | 5.4, 5.45 | 68.5, 79 |
| The same, in reverse order, force-merged, with 18 rounds of searches | 5.7, 5.7 | 57, 59 |

The second row looked like a regression. Its two nodes may have had different segments, which the third row rules out.

## All threads

N is the number of cores. The threads marked * are single loops or lie below the server, so their component starts and stops them.

| Name | Count | Runs | May block |
|---|---|---|---|
| `http`*, `http-accept`* | N/2, from 2 to 8; 1 | HTTP, writes of up to 1 MiB, searches for up to 5 ms, and their connections or until a block is missing from the page cache | No |
| `transport`*, `transport-search`* | A few each | Messages between nodes; the reads among them, and short searches for other nodes | No |
| `transport-metadata`* | 1 | Heartbeats, Raft, leases and the catalog's messages | No |
| `request-worker` | N | Large or compressed bodies, large bulks, and `pretty`, `filter_path` and gzip after the first 2 ms | No |
| `tls-handshake` | As `http` | The key exchange and signature of HTTPS connections | No |
| `tls-transport`* | 1 | Those of connections between nodes, newest first | No |
| `listing` | 2 | Requests that list mappings, settings, templates, policies or many copies | No |
| `admin` | 2 | Statistics of copies, metrics | Yes |
| `search` | N, up to 4N | Searches, gets and their responses | On page faults |
| `search-slice` | Up to N-1 | Parts of long scans, aggregations and fetches, on cores that neither searches nor other work of the node use. A slice ends after its current part when its core is needed | On page faults |
| `block-prefetch` | Up to 64 | Parallel reads of the row blocks of one sealed segment's hits | Yes |
| `search-prefetch` | Up to 32 | Parallel reads of the next shards of a lookup that has waited for the disk | Yes |
| `search-timer`*, `search-quantum`, `search-replay` | 1 each | Hedging and cancellation; the scheduler's timer; the warm-up of a cold node | Only the last |
| `replication`* | 1 | The replication protocol of every shard | No |
| `packer` | 1 | Packing records for followers | No |
| `write-worker`, `shard-worker`, `id-check` | N each | Validating writes, a large request on several at once. Applying records and reading history. Checking ids | Briefly |
| `shard-compact` | N/2 | Compactions. Those that no user requested take N/16 of the threads, at least 1 | Yes |
| `shard-flush`, `-rebuild`, `-merge` | N/4, N/4, N/8, at least 2 | Flushes, file removal; replacing copies; merges | Yes |
| `shard-disk`, `segment-scrub`, `log-write`*, `wal-write`*, `wal-delete`*, `segment-unmap`* | 1 each | File operations that the threads above must not wait for | Yes |
| `controller-leader`* | 1 | The controller's transactions | On Raft |
| `controller-timer`, `metadata-…`, `catalog-decoder`, `shard-sampler`, `load-sampler`, `write-detours`, `write-warm-up`, `time-ranges`, `disk-monitor`, `clock-monitor`, `thread-priority` | 1 each | Timers and serial steps of the control plane | Briefly |
| `raft-handler`, `store-upload`, `store-download`, `store-import`, `store-copy` | On demand | Raft requests; chunks of the object store, within their heap budget | Yes |
| `store`, `reconcile` | Virtual | Sequential workflows: bootstraps, uploads and merges of tails | Yes |

## Admission, and a cheap search beside heavy ones

A task moves down only when another needs its slot, and keeps its thread. If the lower level is full, the search stops after 32 more deadline checks and starts
again in its turn, or gets 429 if 64 wait there for too long. A node admits 4,096 reads, and none while 64 wait to start for too long. That is 3 s until the queue has not emptied for 10 s. The limit then halves
each second, down to 100 ms, or 500 ms in the second level ([shedding reads](shedding-reads.md)). The coordinator tells the other nodes within about 50 ms, and
does the same for a hedged request that lost. A node also cancels the reads of a coordinator that disconnects.

The table gives the measured latency of a cheap aggregation, sent open-loop at 100 a second, in runs of 20 s on a warm JVM. Every heavy
client repeats a search with 50 `percentiles` aggregations, which takes about 6 s. The node had 3 GiB, a million events and four cores of a
32-core AMD EPYC virtual machine, which it shared with other work at a load average of 24 to 31.

| Heavy clients | Median, ms | p99, ms |
|---|---|---|
| 0 | 1.7 | 5.5 |
| 4 | 3.2, 2.5, 1.9 | 23.3, 15.7, 9.3 |
| 16 | 2.2 | 36.9 |

In the first 20 s of searches on a new JVM, four heavy clients gave a p99 of 58 ms.

```
./mvnw -pl system-tests -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest=SearchIsolationBenchmark -Dcores=0-3
```
