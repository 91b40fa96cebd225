# overload-2: a sustained overload causes hundreds of elections, and the leader loses its write lease

Status: fixed

- **Found by** a model, in the first [run at three times the capacity](../sustained-overload.md). It was not run on 034bf420.
- **How it showed.** Within five minutes the leader region passed Raft term 35, declared live nodes dead and elected 769 primaries for 400
  streams. 1.6 million items got 503, mostly because the write lease had lapsed. No acknowledged write was lost.
- **Cause.** Raft's election timeout of 600 to 900 ms was shorter than the collection pauses of a saturated node. Heartbeats also shared
  their I/O thread with forwarded writes and replication, and waited behind them.
- **Fix.** The timeout is 1.5 to 2.2 s. Connections and local calls with the purpose `METADATA` have their own thread.
- **Failed attempt.** With the longer timeout alone, live nodes were still declared dead.
- **Cost.** One thread. A Raft leader that is paused or cut off is replaced after 1.5 to 4.4 s instead of 0.6 to 1.8 s (calculated), so requests
  may have to wait for a new catalog lease. Writes to 12 streams resumed 2.1 to 3.4 s after a pause (five measured). A killed one is still
  replaced at once.
- **Tests.** `system-tests/cases/overload/sustained_overload.py`, which CI does not run, and
  `NettyTransportTest.answersHeartbeatsWhileTheThreadsOfOtherPurposesAreBusy`.
