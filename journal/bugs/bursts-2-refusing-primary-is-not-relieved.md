# bursts-2: a primary that refuses or defers writes shows no backlog, and is never relieved

Status: fixed

- **Found by** the script of [bursts-1](bursts-1-saturated-primary-is-not-relieved.md), which began to fail. Kind: hang. Takes: a primary that indexes more slowly than it validates, or whose validations take over 50 ms.
- **How it showed.** No relief came in 60 s, while half of the events got 429 and five nodes were idle. The script passed on bc3d4c17 (17.5 s) and failed on 5a6b22d1.
- **Cause** (measured with a temporary log of each survey). The primary's memory for writes was full, so it accepted 42,000 to 55,000 of about 110,000 events/s. A refusal takes little time, so the geometric mean of the latency *fell* to 4-15 ms in most rounds,
  and `NodeLoads.showsBacklog` required 50 ms. That gap is old. The script had passed when three rounds in a row showed a queue before the memory filled: even 33bd959f took between 4.7 and 16.1 s.
- **Second cause** (read, and shown by a unit test). Since the fix of [bounds-5](bounds-5-updates-of-one-document-hold-workers.md), a write behind a slow writer leaves its worker. The workers' queue stayed short, so the wait counted neither for the survey nor for the 429 of `WriteQueue`.
  Correcting this alone did not make the script pass.
- **Wrong guess.** The [discount of a catch-up](../bursts.md#a-load-that-doubles): the demand fraction was at least 0.97 throughout a failed run, and no round had a backlog.
- **Fix.** The survey counts the items that arrive while the memory is full, and over a tenth of them is a backlog. A deferred write counts as queued, and its wait as queue delay. A Raft leader of 0.4.0 ignores the new field and decides as before.
- **Cost.** Over 20,000 items that wait for one slow shard get all writes of its node refused, as in 0.4.0. A slow disk that fills the memory can now split a group, within the bounds for any backlog.
- **Left.** With the fix the script passed four times in 3.8 to 7.0 s at a load average of about 100. At 150 to 165 it passed in 16.2 and 42.1 s, and failed once; that run's log is lost.
  The likely reason is not verified: the script's Python clients then offer only 36,000 to 46,000 events/s, which the primary almost manages, so no three rounds in a row show a backlog. Counting refusing rounds within a longer window was not tried.
- **Test.** `BurstDetectorTest.primaryThatSaturatesBelowTheTargetRateIsRelieved`, `DataNodeTest`, `WriteQueueTest`, and the script of bursts-1.
