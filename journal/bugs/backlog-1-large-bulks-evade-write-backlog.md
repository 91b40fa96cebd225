# backlog-1: large bulks wait outside the write queue, so a backlog gets no 429

Status: fixed

- **Found by** a model tester of the fix of [bounds-5](bounds-5-updates-of-one-document-hold-workers.md), which caused it. Kind: stall. Takes: plain use, with bulks of megabytes that overload one shard. Breaks the 429 for a [backlog](../../docs/limits.md#overload).
- **Steps.** 32 clients send bulks of 40,000 documents to one shard of a node with a heap of 4 GiB.
- **How it showed.** No bulk was refused for the backlog, against 401 on 0.4.0; only the heap budget refused any. With 64 clients and bulks of 10,000 documents, acknowledged bulks took up to 13.0 and 13.9 s, against 1.9 and 1.5 s on 0.4.0.
- **Cause.** Validating such a bulk takes over 50 ms, so `WriterLock` defers the next ones. They leave `WriteQueue` at once, and all compete again at each unlock, on the `shard-worker` threads and in no order.
- **Same mistake** (read). `WriteMeter` records no queue delay for them, so `NodeLoads.showsBacklog` misses a saturated primary on a node with idle cores.
- **Fix.** 569c3f54, written independently, counts deferred writes in `WriteQueue` and `WriteMeter`. The script then had 213 refusals. On a busier machine, the 64 clients' bulks took up to 6.2 s, against 5.3 s on 0.4.0.
- **Left.** Deferred writes still retry in no order.
- **Test.** `system-tests/cases/memory/backlog_1_large_bulks_evade_write_backlog.py`
