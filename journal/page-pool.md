# A pool of verified pages

## Problem

Since [journal-10](bugs/journal-10-search-reads-damaged-page.md), every byte that leaves `SegmentInput` comes from a verified copy. The copies were
1 KiB blocks in a cache of a quarter percent of the heap, so nearly every read of a search copied and verified a block. A profile of the main job at
`43a9ebe2` (nine nodes on 12 shared Intel cores) gave verification 101 of a search's 481 us, and 9.8 us per event with merges.

## Options

| Option | Result |
|---|---|
| A larger block cache | Measured earlier: 80 MB in place of 16 took 209 us per search in place of 179. The blocks miss the CPU cache and burden the collector |
| Pages on the heap, which the collector frees safely | Not built: the heap's shares already total 87% |
| Off-heap pages without eviction | Prototype, on that Intel machine: 313 to 161 us in `SearchBenchmark`, against 160 without any verification, and 9.8 to 1.0 us per event |
| Eviction after all earlier readers have ended | Not built: every reader of a segment would have to register, and one long scroll would stop the reuse of frames |
| Eviction that readers detect (chosen) | On an EPYC, `SearchBenchmark --events 2000000`, last round of two alternating runs: 143 and 116 us without the pool, 72 and 82 with it, with equal checksums |

## Design

A reader loads the page's entry, reads the frame, and loads the entry again. The entry holds the frame's address and a serial number, and is cleared before
the frame is reused. A reader that loses this race takes the block path. Readers write nothing, so no cache line moves between cores.

Nothing records hits, so eviction is first in, first out. That would thrash if the working set exceeded the pool, because a page costs about as much as 64 blocks.
A full pool therefore admits a page only after its block reads have cost more than that. One scan of a file, as by a merge, evicts nothing, and a hot page that is evicted
returns after one page's worth of slow reads.

Frames are overwritten with zeros when their file is closed, so an erased document leaves the pool with its file.

## The rule

Files are mapped without read-ahead, and readers see only verified copies. A page is copied to the off-heap [page pool](../docs/limits.md#heap-budgets), verified once, and
read in place. While the pool is full, a read copies and verifies one 1 KiB block, and a page that is read often replaces the oldest. The pool also
holds the sealed arrays that searches read often. Closing a file overwrites its pooled pages.
