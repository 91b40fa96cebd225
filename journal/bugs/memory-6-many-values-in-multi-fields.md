# memory-6: one acknowledged document ends every node that holds its shard, again after each restart

Status: fixed

- **Found by** a model tester of memory limits.
- **How it showed.** A `long` field had 900 multi-fields, and a document of 1.2 MB had 200,000 values in it. It got 201. At the first search
  all three nodes exited with OutOfMemoryError, and again after each restart.
- **Cause.** Only the source's bytes were limited, not the 180 million values that it indexes. `TailIndexer` built all columns of a tail at
  once, when the record was already in the log.
- **Fix, before the log.** `DocumentParser` counts indexed bytes over all multi-fields, and answers 413 above three times the document limit.
  A record takes no further item beyond 8 MiB of them. `WriteLimits` holds the numbers. A merged tail is exempt.
- **Fix, after the log.** Once a tail's columns exceed the share of flushes, `PartitionedColumns` builds them a few fields at a time, with
  the same content. A disk that 034bf420 had left in the crash loop booted with 1 GiB heaps, and searches and gets found the document. Its
  flush took 3 minutes (measured once), during which the nodes answered writes with 429. Sealing and deleting it then worked.
- **Same mistake.** Long keywords and text under many multi-fields count by their length. `ColumnSizeEstimator` sampled by source length, and
  now also by the number of multi-fields. `StructureParser` built a binding of all multi-fields for each element of an array.
- **Rejected.** Indexing only a prefix of a logged document would answer queries wrongly. Quarantining the shard would make its other
  documents unreadable and the document undeletable. A limit on multi-fields alone helps neither stored mappings nor logged records.
- **Cost.** A document that indexes over 12 MiB is refused with a 1 GiB heap, and over 96 MiB with 8 GiB. One that is already stored can be
  replaced or deleted, but not updated. Until such a tail is flushed, a query over hundreds of its fields can get 429 (residual-38).
- **Tests.** `WriteLimitsTest`, `OversizedTailTest`.
