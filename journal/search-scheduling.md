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
