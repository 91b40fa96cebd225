# residual-11: a failover can move an event to `convoy-conflicts` because a later event reused its id

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** The leader restarts as a whole between two events with one id, and the second is outside the retry window. The second
  reaches a follower without the catalog change that shrank the window. After that follower's promotion, duplicates are removed before the
  former leader reports.
- **Cause.** The events are of different branches, and the new leader still has the larger window, so `EventCopy.supersedes` matches them by
  id alone.
- **Remains from** [merge-1](merge-1-stale-retry-window.md).
