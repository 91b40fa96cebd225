# promise-5: with `action.auto_create_index=false`, a follower answers 404 for an acknowledged index

Status: fixed

- **Found by** a model that checked a record of requests against the promises, on real processes. Kind: events refused for good.
- **How it showed.** 9 of 10 writes to a follower just after the index's creation got 404. So did one to a follower that was cut off, and to a promoted one whose former leader had the index.
- **Cause.** `Streams.autoCreate` applied the setting before it looked at the cluster's role.
- **Fix.** A follower forwards the write. A leader that awaits a former one makes it wait for the tail.
- **Tests.** `TargetResolutionTest`, and `system-tests/cases/writes/promise_5_follower_without_auto_create_answers_404.py`
