# bounds-7: one bulk whose URL names an index of control characters ends the node

Status: fixed

- **Found by** a model tester of the fix of [bounds-2](bounds-2-errors-of-one-bulk.md). Kind: crash. Takes: one malformed request of 3 MB. Breaks the [heap budgets](../../docs/limits.md#heap-budgets).
- **Steps.** Send 200,000 empty documents to `/NAME/_bulk`, where `NAME` is `%01` 512 times.
- **How it showed.** A node of 1 GiB exited with `OutOfMemoryError` in two of two runs. With 512 letters it answered 200.
- **Cause** (read). `RestRequest.findDefaultTarget` counts the name's bytes, but JSON escapes each control character with six. `WriteResponses.formatBulk` writes those 3 KB for each item, in no budget, and then copies all parts once more.
- **Same mistake** (read). `_mget` uses the same check, and repeats the name four times for each of 10,000 items.
- **Fix.** The limit applies to the name as a JSON string.
- **Test.** `system-tests/cases/memory/bounds_7_escaped_index_name_in_bulk.py`
