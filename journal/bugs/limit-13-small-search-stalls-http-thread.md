# limit-13: one search below 2 KB stalls writes for seconds

Status: open

- **Found by** a model tester of the limits. Kind: hang. Takes: one search of a stream whose generations differ in one dynamic field. Breaks the promises of `timeout` and of isolation from expensive searches, and `docs/threading.md` (`http` runs "the first 5 ms of a search").
- **Steps.** 900 keyword fields and two generations. While eight clients write to another index, send a `filters` aggregation of 28 or 36 fuzzy `multi_match` queries with `timeout=1s`.
- **How it showed.** Expected: no write waits. Got: the slowest write took 4.7, 7.0 and 11.7 s, each as long as the search, which ended with 400.
  Repeated 3 of 3. In the control, the same search padded to 2,100 bytes took 9 and 10 s, and the slowest write 0.2 s.
- **Cause** (confirmed by a thread dump). `ReadExecutor.admitInline` plans on the I/O thread, and with two mappings `FieldResolver.validateRequest` compiles the whole request there, outside any trial.
- **Suggested fix.** Move to a search thread before `FieldResolver` compiles anything. Its parsing of mappings (limit-10) and `Aggregations.parse` (limit-5) are on the same path.
- **Test.** `system-tests/cases/memory/limit_13_small_search_stalls_http_thread.py`. The node has a heap of 1 GiB and four processors.
