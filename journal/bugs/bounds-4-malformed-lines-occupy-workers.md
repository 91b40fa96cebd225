# bounds-4: bulks of malformed lines stall all large writes for minutes

Status: fixed

- **Found by** a model tester of the limits. Kind: stall. Takes: as many malformed bulks as the node has cores, such as the retries of one client. Breaks the [limits](../../docs/limits.md#requests), which should bound a request's cost.
- **Steps.** Send four bulks of 10 million lines `x` to a node of four cores, and close their connections. Then send a valid bulk of 2 MB.
- **How it showed.** The valid bulk had no response after 30 s; after blank lines it took 0.2 s. One such body of 20 MB took 129 s on a loaded machine and gave one failed item. The limit of 100 MiB allows five times that.
- **Cause** (thread dump). `BulkParser.skipRestOfMalformedItem` parses each skipped line twice. Each parse throws an exception with a stack trace, and `Json.describeError` runs a regular expression on a message that is then dropped.
  Skipped lines do not count as items, and the parser checks neither the request's timeout nor its connection. Large or compressed bodies and responses all wait for these `request-worker` threads.
- **Same mistake** (read). A body of up to 1 MiB is parsed on an `http` thread, whose other connections would wait for about 6 s. [bounds-1](bounds-1-parser-retains-member-names.md) has another slow kind of line.
- **Fix.** Skipped lines count towards the limit of items, and one that starts no object is not tried as an action. A bulk's parsing time is then bounded by that limit, as for any malformed items.
- **Left.** The parser still checks neither the timeout nor the connection.
- **Test.** `system-tests/cases/memory/bounds_4_malformed_lines_occupy_workers.py`
