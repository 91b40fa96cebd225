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
The prototypes had neither, nor text positions, so the first version was 7 B larger than they predicted.

**Text has no impacts.** No query prunes by score yet, and impacts follow from the postings and norms, so they can become an optional section.
[Version 2](search-indexes.md) adds them, and most of the omitted columns.

## Changes, each alone

One segment of 2.6 million events of the history workload, in B per event, measured without the term directory.

| Change | Time order | Shipment order | Other effect |
|---|---|---|---|
| First version: gaps in bit-packed groups with exceptions | 63.6 | 37.1 | |
| Rice codes for gaps where they are smaller | -1.6 | -0.6 | |
| Cells of points | +1.9 | +1.5 | In shipment order, a bounding box took 7 ms instead of 202 |
| Ordinals of more than 12 bits rebuilt from the postings | -7.7 | 0 | `terms` on `shipment_id` takes 58 ms instead of 30 |
| **Result** | **56.3** | **38.1** | |
| Rejected: ordinals of more than 17 bits looked up from the rows | -3.6 | Not measured | That aggregation took 585 ms |

A row has a keyword's text and not its ordinal, so the rejected change needs a dictionary lookup per value, and a read per value once the dictionary
exceeds the cache. `DerivedOrdinals` therefore does that for at most 1,024 values, and then inverts the postings in one pass.

**Plain indices keep every column**, because they are compacted while they are searched. The same events take 71.8 B there.

| Other data, B per event (measured) | Hot | Time order | Sorted |
|---|---|---|---|
| History, 200,000 events | 85.7 | 54.7 | 35.3 before the cells |
| Reference freight, by shipment | 94.2 | 57.2 | 46.2 before the derived ordinals |
| Logs with unique trace ids, by service | 111.1 | 84.9 | 83.3 |

The rows are 27.3 of the 56.3 B and 15.3 of the 38.1 B.

## The cost of sealing

Sealing takes 8 to 10 us of CPU per event on an overloaded machine, against 5 us in the prototype. The first version decoded the history twice, to write and
to verify, which was 34% of its profile. `RowVerifier` compares rows while they are in the heap, which leaves 21%; the gain in time was below the noise.
The rest is encoding rows (about 30%), decoding and comparing them (19%), columns and postings (15%), and verifying the values that rows repeat (8%).

## Searches

Thread CPU time in us on the same segment, with a warm page cache on a loaded machine; differences below 1.5x are not resolved. Block reads are
counted with an empty block cache. Every response equalled the hot segment's.

| Search | Hot | Time order | Shipment order | Plain index |
|---|---|---|---|---|
| Shipment lookup | 143 | 314, in 18.6 reads | 111, in 2.0 reads | 254 |
| Shipment prefix | 342 | 341, in 29.9 reads | 150, in 11.5 reads | 305 |
| Newest event of a vehicle | 44 | 44, in 5.1 reads | 225, in 8.0 reads | 36 |
| Text match in a time window | 165 | 292 | 2,924 | 347 |
| Bounding box in five minutes | 433 | 3,624 | 4,923 | 1,414 |
| `geo_distance` of 20 km | 11,203 | 10,617 | 3,164 | 2,927 |
| Box of four degrees, unsorted | 223 to 3,136 | 11,211 | 38,150 | 6,355 |
| Newest 20 events | 110 | 137 | 4,827 | 173 |
| `terms` on the status | 19,485 | 13,578 | 12,399 | 12,577 |
| `date_histogram` | 36,192 | 45,178 | 116,179 | 46,920 |

Shipment order makes time windows scan the timestamps, which is why a generation is sealed only after those windows have passed it.

The large box first took 399 ms in time order. Not testing the points of cells inside the box, and reading nearby sequence numbers from their column,
together gave 228 ms. The rest came from visiting a segment newest first while ties favor the oldest; it is now finished from its best blocks at a lower density of matches.
