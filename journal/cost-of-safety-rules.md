# What the failover, damage and memory rules cost

Branches, marks, invariant checks and heap budgets all touch the write path, and were meant to cost nothing. We ran
`convoy bench --streams 400 --rate 150000 --warmup-seconds 50 --seconds 30` with pre-touched 5 GiB heaps on a 32-core AMD EPYC
virtual machine, alternating with the first release. Each cell has the first release's figure first. No answer was wrong.

| Commit | CPU, us per event | Of that, writes | p99 acknowledgement, ms | CPU time that the host withheld, s |
|---|---|---|---|---|
| 1007985 | 109.1, 89.7 | 75.9, 57.9 | 119, 44 | 159, 1 |
| | 85.5, 94.9 | 52.2, 60.2 | 45, 41 | 4, 7 |
| | 89.4, 103.6 | 56.2, 64.0 | 34, 102 | 5, 31 |
| 8e73073 | 101.0, 102.9 | 60.5, 66.6 | 226, 76 | 1,161, 250 |
| | 96.9, 94.2 | 61.7, 59.4 | 151, 55 | 334, 34 |
| | 91.0, 90.2 | 51.4, 55.1 | 41, 36 | 80, 2 |
| | 85.9, 88.8 | 52.9, 57.3 | 31, 46 | 5, 1 |

The medians of the second series are 94.0 and 92.2 us, but the host disturbed the first release more. The quiet runs suggest
that writes cost 3 to 5 us more per event. Bytes per event fell from 319 to 318, and disk from 100.7 to 100.2 B.

One pair of profiles at 20,000 events/s showed no single cause. These shares of the CPU time grew, and none has been reduced yet.

| Method | First release | Afterwards |
|---|---|---|
| `SourceSession.flush` | 0.3% | 1.2% |
| `DataNode.tick` | 3.6% | 4.4% |
| `ShardCopy.checkInvariants` | | 0.7% |
| `ColumnSizeEstimator.addDocument` | | 0.6% |
| `StateHistory.estimateRetainedBytes` | | 0.5% |

## History and placement

The term directory, compaction and packed frames made the reference job much more expensive. These are three alternating runs each, with the same command.

| Commit | CPU per event of the first release, us | Of the commit | Deferred flush, us | What the commit had |
|---|---|---|---|---|
| c7e0775 | 93.6, 93.0, 89.3 | 108.7, 120.5, 104.8 | 34-41 against 14-17 | The first term directory |
| 34b6484 | 103.8, 84.3, 91.7 | Failed, 125.7, 129.1 | 21-22 against 12-16 | A cheaper directory, compaction, placement groups and packed frames |

That is 39% more CPU time, for 22% fewer bytes and, once sealed, 28% less disk. A profile on an overloaded machine attributed 7.5 us to packing, 3.5 us to the directory and 8 us to
the compiler. Half of the difference is therefore unexplained, and needs a profile on a quiet machine. Sealing adds 42-47 us with 16 streams and 88-94 us with 400, where the prototypes
predicted 15. The run's generations are small, so the fixed cost of each shard weighs far more than in an hour's generation.

In the failed run, one follower node sent nothing for 5 s while `_forcemerge` sealed 1,568 shards, so its copies were reported as failed. The likely cause
is in [reports-7](bugs/reports-7-busy-file-system-stops-all-threads.md).

Creates with ids grew too. Against the first release, live ones cost 1.04 times as much before this work (1.03 inside the retry window) and 1.14 times at e9b0edb. With 15% late events, the ratio went from 1.26 to 1.49.

## The bug fixes after 034bf420

Three alternating runs each of the same command with `--streams 16`, on an otherwise idle machine. Every run reached the offered rates, and no answer was wrong.

| Figure | 034bf420 | d0ac3a39 |
|---|---|---|
| CPU per event, us | 133.8, 114.4, 127.0 | 147.3, 146.8, 147.4 |
| Of that, writes | 89.2, 73.9, 78.3 | 77.6, 82.9, 86.9 |
| CPU per search, us | 536, 487, 585 | 837, 767, 727 |
| CPU per event with flushes and sealing, us | 192.9, 177.5, 187.2 | 206.5, 205.5, 202.6 |
| p99 acknowledgement, ms | 112, 33, 64 | 63, 54, 58 |
| p99 search, ms | 106, 10, 22 | 42, 37, 33 |
| p99 until searchable on both followers, ms | 1,527, 531, 552 | 650, 659, 691 |
| Zone and region bytes per event | 224, 225, 224 | 225, 225, 224 |
| Sealed disk per event and copy, B | 67.4, 67.4, 67.4 | 67.5, 67.4, 67.5 |
| CPU time that the host withheld, s | 90, 9, 37 | 21, 12, 4 |

The median CPU time per event rose by 16%, and per search by 43%. The host disturbed 034bf420 more, and its quietest run suggests up to 29% per event. The likely cause is
that searches now verify every byte that they read ([journal-10](bugs/journal-10-search-reads-damaged-page.md)); no profile was taken. The cost of writes lies within the noise.

## The fixes after 43a9ebe2

`bin/convoy bench --streams 400 --rate 150000`, alternating, on a 32-core AMD EPYC virtual machine that ran nothing else. Measured. 4a1cf0ff has the
rules for index identity, holds and copied disks, and undelete. Each finished run checked 1,250,000 searches, and had no failed request or wrong answer.

| | 43a9ebe2 | 4a1cf0ff |
|---|---|---|
| CPU per event, us | 148.2, 146.4, failed while sealing | 143.1, 139.5, 141.9 |
| With flushes and sealing, us | 250.4, 248.3 | 249.8, 233.9, 236.2 |
| Cross-zone bytes per event | 204.7, 205.1 | 207.6, 206.6, 205.5 |
| p99 acknowledgement, ms | 83.5, 113.7 | 85.6, 69.4, 73.2 |
| p99 search, ms | 42.5, 49.0 | 41.0, 30.9, 29.2 |
| p99 until searchable, ms | 752, 523 | 493, 347, 401 |

The fixes cost no measurable CPU time. No gain is claimed: the ranges of the total overlap, and the two best runs also waited least for their host.
