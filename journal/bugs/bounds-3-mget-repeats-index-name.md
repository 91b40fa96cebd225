# bounds-3: one `_mget` with a long index name ends the node

Status: fixed

- **Found by** a model tester of the limits. Kind: crash. Takes: one read request of 150 KB. Breaks the [heap budgets](../../docs/limits.md#heap-budgets).
- **Steps.** `POST /NAME/_mget` with 10,000 ids, where `NAME` has 100,000 characters.
- **How it showed.** Nodes of 1 GiB, and of 4 GiB with ZGC, exited with `OutOfMemoryError`. With a name of 255 characters the request got 200.
- **Cause** (read). `GetEndpoints.planRead` creates an error with the name for each item, and `writeProperties` writes the name three more times. `getMany` renders with no reservation beyond twice the found sources.
  An error of `checkAccess` is caught in the same place, so a key probably needs no privilege on any index.
- **Same mistake.** [bounds-2](bounds-2-errors-of-one-bulk.md).
- **Fix.** `RestRequest.findDefaultTarget` refuses a name of over 512 bytes, for bulks too. A name in the body is paid for by the body.
- **Test.** `system-tests/cases/memory/bounds_3_mget_repeats_index_name.py`
