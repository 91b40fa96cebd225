# Review of the checks changed with the speed work

A model reviewer that wrote none of these changes compared the existing checks at b665f632 and 4155672d. It judged by reading, and ran no test or mutation.

## Not accepted

The inputs of three tests in `SlowNodeDetectorTest` are unchanged, but the detector now ignores steal below 35% on a primary with less than twice the median latency. So they checked less. The corrections below have since been applied.

| Test | What it lost | Smallest correction |
|---|---|---|
| `loadedMachineIsComparedWithLoadedOnes` | The idle machines' 30% is ignored, so the test would pass if they had the loaded machines' threshold | Give them 120 stolen ms, not 90 |
| `generalOverloadMovesNothing` | Nearly all its steal of 15 to 30% is ignored, so the test no longer needs the comparison with the median steal | Add a run with 350 to 600 stolen ms |
| `stealOnNodesWithoutWritesLeavesRoomForWritePrimaries` | The second phase's 29% is ignored, so its impairments come only from samples of the first phase | Use 500 stolen ms, not 400, in the second phase |

## Accepted

| Check | Verdict |
|---|---|
| `DocumentChecker` | Stricter. A joiner's last versioned write is no longer optional: only a write before the join branch can refuse it, and `checkConflicts` runs. The checker takes that branch from the product's state. `isSupersededAtJoin` is unchanged |
| `ConvergenceChecker`, `NodeProcess` | Stricter. Idleness no longer implies that all voters are subscribed, so the checker requires that itself, now for frozen shards too |
| `Scenario`, `ScriptedTestCase` | As strict. The new limit of 1 makes the pacer defer tasks, and draws no random number |
| `SlowNodeDetectorTest`, the four tests with `delayedNode` | An easier input with the same assertions, for a documented change of policy. A new test has the former input, and the bound of 35% |
| `ReferenceAggregator` | As strict. It reads one mapping, which has no unsigned peer |
| `WriteAdmissionTest` | Stricter. The former cases pass `EarlierUpdate.NONE` and assert the same |
| `CommitCheckTest` | Stricter. Each case is checked twice, and two are new |
| `RegularExpressionsTest` | Stricter. No pattern was removed, and the table's limit moved to `compileQueryPattern`, which it now calls. `include` and `exclude` lack that limit, but build no large table |
| `ErasureReportTest` | Stricter. The empty repository has a key of the current cluster, and one with a former cluster's key must be named |
| `_lone_controller.py` | As strict for disks-2 and the controls. Weaker for known-3, which no longer waits until the first node serves. The reason holds: that node now waits for an operator, and the verdict still comes from the second. disks-4 is new |
| The scripts of known-19 and rejoin-5, `MergeByOriginTest` | As strict. Only the call changed, to `accept_loss?unindexed_values=true`. The script of consent-1 covers the plain call |
| `DryRunValidationTest` | Deleted with its class. `ReplicatedEventSamplerTest` covers the warm-up that replaced it |
| `TestNetwork`, `InMemoryObjectStore`, `Region`, `FollowerCreditTest`, `IdleWatchTest`, `WindowMemoryTest`, `DataNodeTest`, `RepositoryAttemptTest`, `HistoryScaleBenchmark` | As strict. They follow new signatures or gain cases, and no assertion changed |
| All other changed tests | They only gained lines, and none is disabled |

## Changes since 9377aa91

| Check | Verdict |
|---|---|
| `RollingUpgradeTest` | [Already confirmed](review-of-checks-after-integration.md). Its body moved to `RollingUpgrade`, with the release as a parameter |
| The script of disks-2 | [Already confirmed](review-of-lease-and-raft-checks.md) |
| `cases/lib/snapshots.py` | In no earlier review. As strict: it only gained `remove_object_store`, from the script of known-32 |
| `DryRunValidationTest` | In no earlier review. See above |
