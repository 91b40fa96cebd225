# bounds-5: small updates of one large document stall every write of the node

Status: fixed

- **Found by** a model tester of the limits. Kind: stall. Takes: plain use with a document of megabytes that several clients update. Breaks [threading](../../docs/threading.md#threads), where a `write-worker` blocks only briefly, and the 429 for a [backlog](../../docs/limits.md#overload).
- **Steps.** Store a document of 4 MB with 350,000 members. Send it 200 updates of one field, one every 30 ms. Then write to another index.
- **How it showed.** That write had no response after 15 s, in three of three runs on four cores; beside a small document it took under 0.1 s. On nodes of 4 GiB, nine updates of a document of 16 MiB delayed another index's request by 20 s.
- **Cause** (read). Each update parses and rewrites the whole source under the shard's `writerLock`, which took 3 s for 16 MiB. `PrimaryWrites.submit` waits for that lock on a `write-worker`, so the shard's next writes take all workers, and all but one are idle.
  `WriteQueue` refuses nothing below 20,000 queued items, whatever their delay.
- **Same mistake** (read). `WriteLimits.largeUpdateLock` blocks workers in the same way across shards, and so does any shard whose validation is slow.
- **Fix.** A worker waits for `WriterLock` for at most 50 ms, and not at all behind a slow holder. The write is then submitted again after the next unlock, without a thread. `WriterLockTest` has the rule.
- **Rejected.** `Retry`, which would send a large bulk across zones again whenever two of them meet at a shard.
- **Left.** `largeUpdateLock` still blocks workers across shards. A deferred write counts as a backlog since [bursts-2](bursts-2-refusing-primary-is-not-relieved.md).
- **Test.** `system-tests/cases/memory/bounds_5_updates_of_one_document_hold_workers.py`
