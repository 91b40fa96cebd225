# residual-11: a failover can move an event to `convoy-conflicts` because a later event reused its id

Status: fixed

- **Found by** a model's reading of [merge-1](merge-1-stale-retry-window.md), and shown by a test of the real classes. Kind: lost data.
- **How it showed.** A leader boots between two events with one id, and the second is outside the retry window. It reaches a follower without the
  catalog change that shrank the window. After that follower's promotion, the first event is removed as a duplicate.
- **Cause.** `EventCopy` matched by id alone under a window that only the later generation's leader is sure to know.
- **Fix.** The id alone matches only if that generation's epoch is this cluster's own or proven. Until then the pair is undecided, and after
  `accept_loss` both stay. Two creates of one epoch match only if the current leader may have forgotten the first. See [the model](../event-model.md).
- **Same mistake.** Two events of different epochs had the same fault after a second failover, and take the same rule.
- **Cost.** A shard with such a pair finishes its removal only when the former leader has reported. Writes to its imported events wait until then.
- **Tests.** `DuplicateRemovalTest.windowMakesNoDuplicatesOfTwoEventsThatALeaderStoredAroundItsBoot` and
  `idAloneMatchesOnlyOnceTheWindowOfTheLaterGenerationIsMerged`.
