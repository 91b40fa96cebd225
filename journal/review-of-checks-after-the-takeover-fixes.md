# Review of the checks after the takeover fixes

A model that had not written them read the changes from 569c3f54 to b5028037, and some earlier ones. It ran nothing.

| Check | Verdict |
|---|---|
| `ScriptedRepairTest.votersOnSnapshotsOfTheirLatestBootAreQuarantinedUntilTheLossIsAccepted`, against its first version in 39c75ec8 | **Weaker in timing** since c3cd54be. It required the quarantine 10 s after the clean restart, and now accepts its first sign within 60 s. A shard that starts instead still fails it. It also stops the search replicas, as the fix of [repair-4](bugs/repair-4-search-replica-is-reset.md) requires; a new test covers live ones |
| The other tests of `ScriptedRepairTest`, and the script of rollback-3 | As strict. Their steps only moved into functions |
| `ClockMonitorTest` | As strict. Its stub reads the address from the second argument, as `requestFromCluster` passes it. The cases and the assertion are unchanged |
| `BurstDetectorTest` | Stricter. The three former rates get the same loads, and run again with a primary that refuses the excess |
| `DataNodeTest`, `WriteQueueTest`, `FreezesTest`, `AcknowledgedEndsTest`, `ControllerFixture`, the script of backlog-1 | Additions only |
| The simulator | Stricter. `NO_NEEDLESS_QUARANTINE` is new, and `hasRestoredMajority` waives no other invariant |
| The history checker (164afd91) | Stricter. `leader_change`, `idle_registers` and the second form of `two_leaders` are new, and `idle` also covers the last minute. The other minutes shift by under a second. No fault or random draw changed, and a `hold` counts only for `idle_registers` |
| `costs.tsv` (173faed9) | No check. It orders and admits jobs |
| `OwnGrantTest`, against the parent of a5bd8a93 | As strict. Every test is back, and one is new. The case `remainder` ticks at 5 s and 6 s instead of once, as the fix of [grant-1](bugs/grant-1-slow-commits-store-every-remainder.md) requires, and keeps its assertion |
| `sole_writers.py`, against 33bd959f | As strict. It only gains a counter |
| `check_answers.py`, against 33bd959f | **Weaker in one guard**, which the [two](review-of-failover-checks.md) [earlier](review-of-budget-and-client-checks.md) verdicts omit. Since efda2f29 it waits after the faults for each writer's minimum of 5 writes, so a writer that got none through during the faults passes. It also requires a write after the last fault, and judges answers as before |
| `check_generations.py`, `check_mapping_conflicts.py`, the script of limit-10 | Those two reviews cover every change since 33bd959f |

The new rules of the history checker leave gaps beyond [the recorded ones](recorded-check.md#changes-of-the-leader-and-idle-minutes). None is a regression of 164afd91:

- `check_leader_changes` ignores acknowledgements that overlap a barrier.
- Its `two_leaders` is skipped without a report if either barrier could not read the epoch.
- `leader_change` misses a leader that loses its lease without a fault and is elected again before another region acknowledges a write.

## LostSuffixTest

A model that had not written 9de106ec read it and ran nothing. **The test was wrong, but its replacement is not yet as strict.**

The former test required a shard to start without two acknowledged writes, which [rollback-3](bugs/rollback-3-data-node-returns-from-snapshot.md) forbids once a sample has seen them.
The follower that holds them is partitioned until after the next writes, so no election could fetch them. The quarantine is correct, and this failure calls for no change of the product.

The assertions on the ids and the returned writes are unchanged. The case with the snapshot is weaker in two ways:

- A race with the sample selects the path, so no run has to show that the follower returns the writes after a start without a repair.
- It accepts the loss for a quarantine of any cause, and on every poll. A needless quarantine, or a repair that works only when repeated, passes.

The stricter replacement, which is not written yet, has two deterministic cases with the same final assertions:

| Case | Setup | Requirement |
|---|---|---|
| Sampled | Wait until the controller has sampled the later writes | Red health, a `quarantine` line with `ACKNOWLEDGED_END_PREFIX`, and a start after exactly one repair |
| Not sampled | Keep the later samples from the leading controller, or replace that controller while the voter is down | A start without a quarantine or a repair, as before |
