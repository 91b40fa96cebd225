# limit-9: `top_metrics` runs far past its `timeout`

Status: fixed

- **Found by** a model tester of the limits. Kind: hang. Takes: a large document that falls into many buckets. Breaks the promise of `timeout`.
- **Steps.** One document of 2.6 MB with 60,000 keywords; `terms` of size 60,000 with `top_metrics`, and `timeout=3s`.
- **How it showed.** Expected: 504. Got: no response in 15 s, and over one core still busy 5 s after the connection closed. Repeated 3 of 3; the control (one bucket) passed.
  An earlier form of the script, with 20 concurrent searches of 10,000 buckets, got responses in time.
- **Cause** (thread dump, read). `HitQueue.fetchDocument` reads and parses the source once per bucket, and reaches `checkDeadline` only when `reserveBytes` takes a new step.
- **Fix.** `HitQueue.fetchDocument` checks the deadline for each hit.
- **Cost.** One reading of the clock per fetched hit.
- **Tests.** `SearchBudgetCoverageTest` and `system-tests/cases/memory/limit_9_top_metrics_ignores_timeout.py`. The node has a heap of 1 GiB and four processors.
