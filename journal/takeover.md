# A follower that takes over the write load

## Problem

A follower applies records, but never validates an event. A promotion gives its primaries the whole write load at once, while they still serve searches.

`convoy bench` sent 12,000 events/s to three regions of one node, which shared four cores with it. Home was cut off, and came back a minute later. The figures are from one run, with async-profiler.

| Period | p99 acknowledgement | On the new leader |
|---|---|---|
| Before the partition | About 0.2 s | |
| The first 20 s after the promotion | 5-6 s | Validation costs three times as much as later, and the compilers take 6 CPU seconds in 18 s |
| From 30 s after it | About 0.2 s | |
| The first 15 s of home's return | About 2 s | |

Reads were complete again at most 24 s after the partition ended.

## Options

| Option | Verdict |
|---|---|
| Synthetic events at the start | They would compile the branches of another schema |
| [Copies of coordinated bulks](cold-primaries.md) | A follower's nodes coordinate none |
| Validate followed events again, and store nothing | Chosen. They have the real mappings and values |

A node that leads a followed write index validated at most 100,000 of its latest events, once per process. It now gives them to the [warm-up of backups](cold-primaries.md#a-backup-that-coordinates-nothing), which also applies and packs them. The HTTP and bulk parsers of the coordinating nodes stay cold.

The gain is unmeasured. In the one run with the warm-up, each follower validated 35,000 events, but other programs left the new leader 0.8 cores instead of 1.5.
Its acknowledgements took 10-20 s at p99, and had not recovered when the run ended 70 s after the promotion.
