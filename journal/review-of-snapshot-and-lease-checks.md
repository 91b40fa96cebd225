# Review of the checks of snapshots, promotion leases and erasure

A model tester who wrote none of the changes read those of 98b1706e, e2d3792a, 6271c7f2, 8775c334, 620fc37e, a2249b09, 562a7117 and d64f2ea8. None weakens a check.

| Check | Change | Verdict |
|---|---|---|
| `UnreplicatedGenerationsTest` | The row in which another cluster's lease let a generation expire is replaced by two | Sound. That row asserted [takeover-1](bugs/takeover-1-new-leader-expires-unreplicated-generation.md) |
| `RetainedDeletionsTest` | The shard limit refuses a creation until the deletion is mirrored | Stricter. The former assertions follow the new ones |
| `RepositoryAttemptTest` | The random walk may replace a failing removal, which then runs as a late attempt | As strict, with more schedules. The additional draw changes what each seed runs |
| `RestoreOptionsTest`, `ErasureReportTest`, `RetainedTailsOfThirdClustersTest` | New signatures and helpers | The assertions are unchanged |
| The simulator's `FailoverHost` | Samples have `last_record_epoch` | It matches `ShardSampler` |
| `design_1_erasure_omits_hidden_index.py` | It waits 150 s instead of 90 s for `_erasure` to end | As strict for its bug: the assertion follows that wait, and release 0.4.0 still fails it. The longer wait is [a cost of the fix](bugs/design-1-erasure-omits-hidden-index.md) |
| The other scripts | Imports, docstrings, shared helpers, and a skip without MinIO | The assertions are unchanged |
