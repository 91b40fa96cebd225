# bounds-2: the errors of one bulk end the node

Status: fixed

- **Found by** a model tester of the limits. Kind: crash. Takes: one request of 5 MB, with a long field or index name. Breaks the [heap budgets](../../docs/limits.md#heap-budgets).
- **Steps.** Send as many tiny items as the limit allows. Let each fail in a multi-field whose name has 4,000 characters, or name an invalid index of 5,000 characters in the URL.
- **How it showed.** A node of 1 GiB exited with `OutOfMemoryError` for either bulk, and one of 4 GiB with ZGC for the first. There, a name of 100,000 characters gave a 500 with "Required array length ... is too large".
  With short names the node survived, also with 800,000 errors that quote a Russian sentence.
- **Cause** (read). `WriteEndpoints.writeItems` reserves 512 bytes per item, but an error's reason has no bound: it holds the field's path or the URL's name, which the item's own bytes do not pay for.
  `WriteResponses.formatBulk` then builds one `StringBuilder`, a `String` and a byte array, and only the finished response is charged. One character outside Latin-1 doubles the first two.
- **Same mistake.** [bounds-3](bounds-3-mget-repeats-index-name.md). Not tried: the results of a forwarded bulk, and the failures of `_delete_by_query`.
- **Also seen.** A bulk with the greatest number of items takes all of `write_items`, so every other write on that node got 429 for 6 to 29 s. That budget keeps no sixteenth for small requests.
- **Fix.** `WriteResult.Failure` cuts a reason to 512 characters, wherever the item has failed. A large response is encoded in parts, and its later reasons are cut to 96. A name of over 512 bytes in the path gets 400.
- **Test.** `system-tests/cases/memory/bounds_2_errors_of_one_bulk.py`
