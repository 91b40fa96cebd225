# known-11: with a week of generations, reads stay incomplete for longer after each return of home

Status: dismissed

- **Found by** a model's reading of [frozen generations](../frozen-generations.md#results). Reads had stayed `incomplete` for 23 to 126 s after home's return, longer with each kill, and a switchover had stopped writes for 3.5 to 6.2 s.
- **What was tried.** `benchmarks/faults/measure_faults.py --nodes 1 --streams 400 --generations 168 --rate 10`, with four times `home_killed` and then `switchover`. Each node had a heap of 3 GiB and 67,200 to 70,800 shards.
  The nodes could use 24 cores at a load average of about 130; the earlier runs had four.

| Kill | Write stall, s | From home's first HTTP answer until fresh searches succeed, s |
|---|---|---|
| 1 | 18.2 | 18.8 |
| 2 | 16.8 | 14.3 |
| 3 | 16.2 | 11.7 |
| 4 | 16.5 | 16.6 |

- **Result.** The time does not grow, and no answer was wrong. The switchover stopped writes for 1.6 s, and failed no request. Whether later changes or the further cores explain the difference was not separated.
  A node's start [still opens each of its copies](../frozen-generations.md#what-remains-in-proportion-to-the-history).
