# Hot segments beyond the page cache

## Problem

A follower node had 12 GB of unsealed segments and 4.5 GB of page cache. At 50 searches a second it read 625 GB from its disk, at 560 KB per read. Flushes crawled, and 60 rebuilds waited for over five minutes.
No test on one machine had shown it, because there every file fits the page cache.

| Cause | Change |
|---|---|
| A fault on a mapping reads the device's whole read-ahead, here 8 MB | The mapping is `MADV_RANDOM`. A page of 64 KiB is announced before it is read whole, or after six nearby blocks of it in either direction |
| The first use of a column verified all of it | Only a flush or a download preloads columns, and only into free frames of the pool |
| The checksum of a 1 KiB block came from verifying its 64 KiB page | Version 5 stores the checksum of each block, which adds 0.4% to a hot file |
| A scrub displaced the pages of searches | It reads 1 MiB ahead, and marks what was not cached before with `MADV_COLD` |
| A rebuild queued three times behind all flushes | Its short steps have threads of their own |

## Measurements

MB that `SearchBenchmark` read from the disk, on 2.7 million events in 239 MB, after the files were evicted. The read-ahead was 8 MB, and the pool was off, as if it were full. Each is one run, and all had equal checksums.

| | First 20 searches | First 200 |
|---|---|---|
| Before | 194 | 206 |
| `MADV_RANDOM` and no preloading, on files of version 4 | 26.6 | 82.9 |
| Version 5 | 8.0 | 30.7 |

Sealing that shard from evicted files took 31 and 34 s before, and 32 and 32 s after, on a busy machine. The eviction of a hot set was not reproduced, so the scrub's advice and the rebuilds' threads are not measured.

## Options

| Option | Reason |
|---|---|
| Positional reads, as for [sealed files](cold-reads.md) | A system call costs ten times a cached block's copy, and each segment would hold a descriptor |
| Block checksums in the trailer | They would take 4 MB of heap per GB. In the body they need no check of their own, because a damaged one fails its block |
| `MADV_PAGEOUT` after a verification | An upload reads the file a second time, and a download is searched next |

From Linux 6.3 on, the kernel should ignore accesses through a `MADV_RANDOM` mapping when it ages pages. That is recalled, and not tested. The pool holds the hottest pages, and a second fault costs 4 KB.
