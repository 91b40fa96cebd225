# Compacting a copy's history

## Problem

A segment held its log records verbatim, and every source was read from them. Twelve million updates of 100,000 documents turned
13 MB into 653 MB for good. A deleted value also stayed in the record dictionary, which every later segment repeated. The origins
that a tail merge needs were not stored at all: they were derived from an id's chain of operations.

## Options

These were compared by reasoning. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where the dictionary ends | One decoder that holds several dictionaries | Rejected. Later segments would repeat the old one, with its deleted values |
| | A reset as the first operation of the new dictionary | Rejected. Every sealed generation would keep a second file for that one operation |
| | **A reset as the last operation, where every copy ends a segment** | Chosen. All copies share that boundary, so one can take another's sealed files |
| Merges before a reset | Continue | Rejected. They drop the columns of documents that were live at the point and deleted later, so a sealed file would depend on later segments |
| | **Stop** | Chosen. The sealed files alone are a whole copy at the point |
| The commit | The widest file wins, as for merges | Rejected. A rewritten file has the same range, and only the last file of several has a usable decoder state |
| | A commit file | Rejected. Uploads, downloads and salvage all work from file names |
| | **The point in every name; the last file commits** | Chosen. An unchanged file costs one hard link |
| Origins | In each row | Rejected. A no-op update would rewrite the file of its document, and tombstones have no row |
| | **A compressed list in log order, beside the rows** | Chosen. An event that was written once has no entry. An updated document costs about 25 B |
| Finding an entry by id | A stored hash index | Not needed. Only tail merges and compactions look, so the index is built on demand, with 8 B of heap per entry |
| The write-ahead log | Rewrite its segments without the erased records | Rejected. It would be a second writer of the node's most important files |
| | **Start a segment, flush and delete** | Chosen. It flushes every copy, so it runs only for shards with deleted documents, at most once a minute |

[The storage engine](#the-files-of-a-compaction) has the measured sizes and times.

## Details that mattered

- The first plan let a kept file keep its name. After taking files from another copy, two files could then start at the same position,
  and no order of names said which belonged to the commit.
- A tombstone took its timestamp from the replaced operation alone. If that was a partial update, an untouched copy would have answered
  differently from a compacted one, which stores the whole record. Both now follow the chain of updates.
- Deciding whether an operation is its id's last by building the record would be quadratic in the no-op updates of one id. The
  compactor first looks for any later operation.

## Not built

The list of origins is held in the heap, compressed, while its file is written. It repeats the id of an updated document, which
matters for very small documents.

## The files of a compaction

Records use the dictionary that earlier records defined, so a primary first logs a *reset*, after which the dictionary is empty.
Every copy ends a segment there, and no longer merges the segments before it. A compaction replaces all files below the end of a reset by
sealed files named `FIRST-END-CHECKSUM-POINT.segment`, where `POINT` is that end.

A
sealed file in which nothing has changed is linked under the new point, unless it is small enough to be combined with a neighbour. The
file that ends at the point is linked last and commits the compaction, so a crash leaves either the old files or the new ones. A
copy can link another copy's sealed files instead of writing its own, if the digests at the point are equal. Compactions that rewrite a sealed file or a very large document run one at a time.

`CompactionBenchmark`, in the same package, compacts one shard of freight events. The times are one thread's CPU on an overloaded machine.

| Workload | Options | Before, MB | Afterwards, MB | CPU per live document, us |
|---|---|---|---|---|
| 1M events | `--operations 1000000` | 92.8 | 53.9 | 8.4-9.4 |
| The same, sorted | `--operations 1000000 --sort-field shipment_id` | 92.8 | 50.7 | 10-12 |
| 100,000 ids, written once | `--ids 100000 --operations 100000` | 11.8 | 7.0 | 10-12 |
| The same, replaced 29 times | `--ids 100000 --operations 3000000` | 169.4 | 7.3 | 17-18 |
| The same, with 9 partial updates each | `--ids 100000 --operations 1000000 --updates` | 71.9 | 9.6 | 37-41 |
