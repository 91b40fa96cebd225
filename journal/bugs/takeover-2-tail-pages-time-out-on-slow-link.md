# takeover-2: on a slow link, the merge stalls for minutes while the link carries pages whose requests have timed out

Status: open

- **Found by** a model tester of takeovers.
- **Kind:** hang, and wasted bytes between regions. **It takes** one region outage, a slow link, and tails in many shards.
- **Promise:** docs/failover.md: the old leader "hands its tail over and follows", and then `incomplete` clears. Until then every region refuses `max_staleness`.
- **Steps**: cap home's links at 5 Mbit/s. Write 65,536 events of 4 kB to 256 streams. Cut home off until east has taken over, and heal.
- **Expected:** the merge runs at the link's rate, which is about 6 minutes. **Got:** about 5,500 events in the first 45 s, and then none for at least 150 s while the link stays full.
  After 285 s home had sent 185 MB, and east had 11,072 events. At that rate the merge takes about 40 minutes (calculated). East's health was green, and its log had no warning.
- **Repeated** 2 of 2, with no event merged from 45 s to 135 s. The control, with the same events in 8 streams, passed 1 of 1 with 16,896 events in that time. At 12 Mbit/s, 256 streams did not stall (one run).
- **Cause** (read, and matched by the control): a node requests up to 64 pages of up to 1 MiB at once (`Reconciler.MAX_PAGES_IN_MEMORY`), on one connection, each with a fixed timeout of 30 s (`Blocking.REQUEST_TIMEOUT`).
  The holder still sends the pages that have timed out. Each timeout frees a permit for the next shard, whose page queues behind them and times out too, until every shard has had its attempt.
- The limit is per node and the link is shared, so a larger cluster reaches it on a faster link. One connection with 0.1% loss carries 0.4 MB/s (journal/lossy-links.md), which is less than this cap.
- **Suggested fix** (not tested): count the timeout from the last byte that the connection received, or shrink the pages in flight per holder after a timeout. Report a merge without progress in health.
- **Same mistake** (read): a single page that needs over 30 s, such as one large document, never arrives. `FORK_FETCH` has the same timeout and connection. So has the import from a third member that was ahead.
- **Test.** `system-tests/cases/merge/takeover_2_tail_pages_time_out_on_slow_link.py`.
