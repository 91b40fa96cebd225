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
