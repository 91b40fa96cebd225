# bounds-1: the JSON parser keeps long member names until the node runs out of heap

Status: fixed

- **Found by** a model tester of the limits. Kind: crash, and slow writes. Takes: one client with unusual but valid documents, or with refused searches. Breaks the [heap budgets](../../docs/limits.md#heap-budgets).
- **Steps.** Send requests of 4 MB, one at a time, each with 80 new member names of 49,000 bytes.
- **How it showed.** A node of 1 GiB exited with `OutOfMemoryError` at the 53rd request, both for searches that got 400 and for documents that got 201. With repeated names it survived.
  A node of 4 GiB with ZGC survived 5,760 names, but held 850 MB in no budget. Each later document with one new short name took 160 ms, and up to 5 s with 16 clients.
- **With short names.** 100,000 documents with one distinct key each in a `flattened` field took 11.7 s, against 1.0 s with the same key. A bulk of 838,860 action lines with distinct unknown parameters held a `request-worker` for 88 s.
- **Cause** (class histogram, thread dump). The factories of `Json.createMapper` canonicalize names. Jackson's shared `ByteQuadsCanonicalizer` keeps thousands of them, of up to 50,000 bytes, as strings and again as integers.
  A parser that meets a new name first copies the whole table, and copies the area of long names again whenever it grows.
- **Same mistake** (read). `JsonReformatter`, `Mapping.STORED_MAPPER` and `FieldTypeConflicts` each have a table of their own. Backups and followers fill theirs whenever they parse such a source.
- **Fix.** Every mapper uses `BoundedNamesJsonFactory`. An input over 4 KiB gets name tables of its own, and the shared ones are replaced after 2,000 additions, so they hold at most about 24 MB. `BoundedNamesJsonFactoryTest` has the rule.
- **Rejected.** Turning the tables off: Jackson then parses bytes through a reader, which reports no byte offsets.
- **Cost.** A long input allocates its names again. A document with a new name still copies the shared table, which is now a third as large at most. Neither was timed.
- **Test.** `system-tests/cases/memory/bounds_1_parser_retains_member_names.py`, with a heap of 512 MiB.
