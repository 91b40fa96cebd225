# reports-7: a node sends nothing for seconds while its file system is busy

Status: fixed

- **Found by** the benchmark: in about one of eight runs, a node was silent for 5 s during `_flush` or `_forcemerge` of thousands of shards. Kind: stall.
- **Wrong guesses.** Collection pauses and the start of all compactions at once. Two runs, with 1,200 and 4,800 shards per node, had no safepoint above 180 ms and no stall.
- **Cause.** The JVM keeps its counters in a mapped file under `/tmp`. After each writeback, the next update is a page fault that waits for the file system's
  journal. Collections, compilations, class loading and thread starts update them, and all other threads then wait at a safepoint.
- **Evidence.** Three nodes ran searches and a `_forcemerge` on a loop device that also held that file, and `fsfreeze` stopped it for 8 s. The threads in
  uninterruptible sleep were the VM thread, the compilers and the HTTP and transport loops. `GET /` took 7.7 to 8.4 s on every node.
  With `-XX:+PerfDisableSharedMem` it took at most 0.15 s, through a freeze of nine minutes. The benchmark's own stall was not caught in the act, so this
  is the only mechanism found, not a proof that there is no other.
- **Afterwards.** `convoy bench --streams 400 --rate 150000` alternated on a quiet 32-core machine. 43a9ebe2 failed one of three runs in this way, and 4a1cf0ff none of three.
  That is too few runs to prove the fix. The runs are in [cost-of-safety-rules.md](../cost-of-safety-rules.md#the-fixes-after-43a9ebe2).
- **Cost.** `jps` and `jstat` do not see a node. `jcmd PID` works.
- **Not changed.** A thread that logs waits for standard error. A queue would lose the last lines before a fail-stop.
- **Test.** `system-tests/cases/stalls/reports_7_busy_file_system_stops_all_threads.py`.
