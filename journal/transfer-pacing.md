# Pacing a written node's transfers

## Problem

In the minute after a rollover, a write primary flushes and uploads the rest of the old generation, uploads sealed files, and downloads those that a backup has sealed. That was 377 MB in one run.
Each upload sent up to four chunks of 8 MiB at full speed. Their threads have idle priority, but neither a link's queue nor the kernel's work for a packet knows that. Downloads of sealed files also ran as equals of ordinary threads.

## Options

| Option | Verdict |
|---|---|
| A delay between chunks | One chunk alone occupies 1 Gbit/s for 67 ms (calculated) |
| Smaller chunks | Eight times the billed requests for 8 ms |
| A fixed limit | Any value is too low for some load, and slows an idle node |
| A limit in proportion to the log's rate | The bytes per logged byte depend on the merges, so no factor is safe |
| A limit per request | A paced transfer would hold the permits for which a recovery waits |
| **One limit per node on the bodies, in parts of 128 KiB, that rises under a backlog** | Chosen |

## The rules

- The limit is 5 MiB/s per core. It applies only while the node logs 64 KiB/s or more, so an idle node is not slowed.
- It doubles for each minute by which the transfers' busy time exceeds their idle time. Under a lasting demand it therefore settles at twice that demand, and no backlog grows without bound.
- Only the uploads and sealed files of a stream's generations are paced. The writes of a plain index wait if its compactions lag, so a limit there could cost throughput.
- Any other operation lifts the limit for the whole node while it waits or runs: a bootstrap, an import, a snapshot, a restore, a repair, `_flush` and `_forcemerge`.
- Sealed files are downloaded and verified at background priority.

No promise depends on when an upload ends: the log and the copies hold every write until then, and a store outage delays uploads far longer.
The pacer wraps the SDK's HTTP client. A stream around the request's body would also be paced while the SDK hashes it for the signature.

## Measured

One replica set of three nodes with two cores each took 20,000 events/s, rolled 3 million events over, and sealed them 40 to 60 s later. The primary's frames and all three nodes' uploads shared a FIFO link of 500 Mbit/s.
Data and stores were in memory, on a shared Intel machine.

| 100 s, one run each | p99 acknowledgement, ms | The four worst p99s of 5 s, ms | Home's CPU, us per event |
|---|---|---|---|
| Before | 160 | 249, 208, 150, 147 | 77 |
| After | 23 | 50, 37, 28, 27 | 78 |

The 50 ms are the rollover itself. Both runs had stored and downloaded the same sealed files by their end.
