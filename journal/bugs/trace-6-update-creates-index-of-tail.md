# trace-6: after a failover, an update in an index that only the former leader has gets 400, or displaces that index

Status: fixed

- **Found by** a model tester of client histories, under random faults. Kind: wrong answer, which loses the update. Trigger: a region failover just after a
  rollover or the creation of an index. 034bf420 has it too.
- **Promise.** Until the tail is merged, an update that is no upsert waits if its document is absent, and then runs or gets 503 with nothing stored (documents.md).
- **How it shows.** The update of an event, in the backing index that its 201 named, gets 400 `invalid_index_name_exception`, which no client retries.
  In a plain index with two shards, the update creates an empty index of that name. The merge then adopts the real one as `orders-recovered-...`, the
  update gets 404, and `orders` has no document.
- **Cause.** `BulkWrite.findMissingTargets` creates the target of every item but a delete, before `WriteTarget` can make the item wait as in
  [merge-6](merge-6-delete-in-unknown-index.md). A backing index cannot be created.
- **Same mistake, by reading.** A write with `if_seq_no`, and a delete whose bulk has such an item for the same index.
- **Fix.** While a leader awaits a former leader, only an item that can add a document creates its target, and never a backing index. The other items wait.
- **Cost.** Such an update waits even if the index exists nowhere, and its 404 is then `index_not_found_exception`.
- **Script.** `system-tests/cases/merge/trace_6_update_creates_index_of_tail.py`
