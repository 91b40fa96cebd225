# The sealed segment file

## Problem

A hot segment takes 94 B per freight event, because it holds the history and a column for every field. It is mapped, and the first use of a
column verifies all of it in pages of 64 KiB. A node's share of a week is fifty times its page cache, so a cold lookup read 263 MB. The goals
were 60 B in time order, 45 B in shipment order, and 20 disk reads per lookup.

## Layouts that lost in prototypes

| Layout | Result |
|---|---|
| Stock Lucene | 66 to 68 B before any source, and 115 to 134 B with sources |
| The logged operations with narrow columns | 52 to 60 B in either order. It is the only layout that reproduces the digest |
| Sources rebuilt from separate columns | As small as row blocks, but 217 reads for the 20 hits of a sparse shipment |
| Row blocks without columns | 33 B, but an aggregation reads 11 to 23 B per event instead of 0.5 to 3.7 |
| Row groups of 512 with readable fields | A lookup read 170 KB instead of 76, and cold scans still read nearly everything |
| Every field repeated as a column | 52 B in shipment order |

The file therefore has blocks of 128 rows, and repeats the narrow fields as columns.

## Decisions

**Positional reads instead of a mapping.** A mapping costs page tables, counts against the kernel's limit, and reads a whole readahead window
per fault. A read of one block verifies its checksum every time, so sealed files need no record of verified pages. The cost is a
descriptor per open file, and a cache of decoded blocks that the whole process shares.

**Two reads per segment.** A sparse shipment's 20 hits span about 11 segments, so the budget allows a term block and a row block in each. The direct
design needs six: the term, its postings, the timestamps, the sequence numbers, the map from sequence number to document, and the row.

| Read | Avoided by |
|---|---|
| Postings | The sort field's postings are the identity, which has no blocks |
| Timestamps, sequence numbers | `HitValues` takes them from the row unless the access pattern is a scan |
| Sequence number to document | `DocumentHints` remembers the documents of collected hits |
| Block offsets | Those of the rows and the sort field are in the directory: 56 KB of heap for 2.6 million events |

**The sequence numbers are also a column**, at 1.5 B in time order and 2.8 B in shipment order. Ties between hits and live documents read them for every
match, which would otherwise decode all rows. The inverse map holds a row block instead of a document, which saves 7 bits, and costs 0.6 or 1.9 B.
The prototypes had neither, nor text positions, which is why they predicted 56 B in time order.

**Text has no impacts.** No query prunes by score yet, and impacts follow from the postings and norms, so they can become an optional section.

## Changes, each alone

One segment of 2.6 million events of the history workload, in B per event, measured without the term directory.

| Change | Time order | Shipment order | Other effect |
|---|---|---|---|
| First version: gaps in bit-packed groups with exceptions | 63.6 | 37.1 | |
| Rice codes for gaps where they are smaller | -1.6 | -0.6 | |
| Cells of points, except in time order | 0 | +1.5 | A bounding box took 7 ms instead of 202 |
| **Result** | **62.1** | **38.1** | |
| Rejected: keywords of more than 17 bits read from the rows | -3.6 | Not measured | `terms` on `shipment_id` took 585 ms instead of 40 |

The rejected change would meet the 60 B. A row has the text and not the ordinal, so it needs a dictionary lookup per value. The 585 ms had the whole
dictionary in the cache; a larger one would cost a read per document. Time order therefore misses its goal by 2.1 B.

| Other data, B per event (measured) | Hot | Time order | Sorted |
|---|---|---|---|
| History, 200,000 events | 85.7 | 59.6 | 35.3 without cells |
| Reference freight, by shipment | 94.2 | 63.5 | 46.2 |
| Logs with unique trace ids, by service | 111.1 | 87.2 | 85.6 |

The rows are 27.3 of the 62.1 B and 15.3 of the 38.1 B. Sealing takes 8 to 10 us of CPU per event, including the second pass that compares each row with its source.

## Searches

Thread CPU time in us on the same segment, with a warm page cache on a loaded machine; differences below 1.5x are not resolved. Block reads are
counted with an empty block cache. Every response equalled the hot segment's.

| Search | Hot | Time order | Shipment order |
|---|---|---|---|
| Shipment lookup | 128 | 240, in 18.7 reads | 101, in 2.0 reads |
| Shipment prefix | 366 | 336, in 29.8 reads | 229, in 11.5 reads |
| Newest event of a vehicle | 35 | 45, in 5.1 reads | 165, in 8.0 reads |
| Text match in a time window | 185 | 305 | 2,805 |
| Bounding box in five minutes | 284 | 3,969 | 6,990 |
| Newest 20 events | 74 | 93 | 3,464 |
| `terms` on the status | 17,805 | 12,266 | 12,766 |
| `date_histogram` | 34,066 | 49,836 | 109,094 |

Shipment order makes time windows scan the timestamps, which is why a generation is sealed only after those windows have passed it.
`geo_distance`, and in time order a bounding box too, decode the points of all rows that the other clauses match, at about 80 ns per row.
