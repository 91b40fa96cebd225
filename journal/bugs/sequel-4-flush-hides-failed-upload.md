# sequel-4: `_flush` reports no failure while nothing can be uploaded

Status: fixed

- **Found by** a model tester of the operator's tools. Kind: wrong report, in an outage of the object store.
- **Cause.** A requested upload discarded its failure, so that an outage would not fail the request.
- **Fix.** The response keeps its status 200, and lists the primary with the store's error under `_shards.failures`.
- **Not covered.** An upload that still runs after 20 s is no failure, because a large one takes that long in a healthy store. `stored_checkpoint` shows its end.
- **Test.** `system-tests/cases/objects/sequel_4_flush_hides_failed_upload.py`
