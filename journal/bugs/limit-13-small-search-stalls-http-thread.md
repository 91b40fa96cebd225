# limit-13: one search below 2 KB stalls writes for seconds

Status: fixed

- **Found by** a model tester of the limits. Kind: hang. Takes: one search of a stream whose generations differ in one dynamic field. Breaks the promises of `timeout` and of isolation from expensive searches, and `docs/threading.md` (`http` runs "the first 5 ms of a search").
- **Steps.** 900 keyword fields and two generations. While eight clients write to another index, send a `filters` aggregation of 28 or 36 fuzzy `multi_match` queries with `timeout=1s`.
- **How it showed.** Expected: no write waits. Got: the slowest write took 4.7, 7.0 and 11.7 s, each as long as the search, which ended with 400.
  Repeated 3 of 3. In the control, the same search padded to 2,100 bytes took 9 and 10 s, and the slowest write 0.2 s.
- **Cause** (confirmed by a thread dump). `ReadExecutor.admitInline` plans on the I/O thread, and with two mappings `FieldResolver.validateRequest` compiles the whole request there, outside any trial.
- **Fix.** A read is planned as a trial of 5 ms, which the [`CompilationAccount`](../compilation-budget.md) aborts. It then starts over on a search thread.
  The script now also requires the search to have outlasted the limit, since a loaded machine delays single writes for other reasons.
- **Cost.** Such a search loses the 5 ms.
- **Test.** `system-tests/cases/memory/limit_13_small_search_stalls_http_thread.py`. The node has a heap of 1 GiB and four processors.
