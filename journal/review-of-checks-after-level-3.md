# Review of the checks that changed with the deletion of the levels below 3

A model tester that wrote none of these changes read every modified or deleted test, script, simulator checker, mutant and documented promise from ade1dda2 to 07c2db59. It ran no mutant.

## Deleted with the code below level 3

| Check | Verdict |
|---|---|
| Scripts of diskcheck-4, journal-16, answers-2, election-5, recheck-4 and residual-7; `RejectedRequestDuringUpgradeTest` | Each needs a node of 0.1.0 or 0.2.0 beside a new one, or a return to it. That is now refused, which `UpgradeWithStop.upgradedNodeDoesNotJoinOldOnes` tests |
| The script of runbook-1 | **Was weaker.** Its rule, that a dark former leader holds the level back, still applies from level 3 to 4. The script is back, starts from 0.3.0, and passes |
| `RollingUpgradeFromFirstReleaseTest`, `RollingUpgradeFromSecondReleaseTest` | Replaced by `UpgradeWithStop`, with the same data and unmerged tail |
| Cases of `DynamicFieldTest`, `DateFormatTest`, `GenerationIndependenceTest`, `CatalogFollowingTest`, `BulkWriteTest`, `CoordinatorStateTest`, `ForwardedWriteTest`, `DeleteByQueryTest`, `ShardSetTest`, `TailImportTest`, `DamageDirectoryTest`, `PositionMarkerTest`; `CatalogChangeChecker` | Only the deleted branch is no longer tested |
| `DeleteByIndexQueryTest` | All 13 queries moved to `IndexAliasesTest` |
| `MetadataSizeTest`, `MergedRoutingTest`, `TombstoneScopeTest`, `RetentionTest` | As strict. They build the old data by hand, and still read or migrate it |
| The script of residual-9 | Shows the same limit on a node of 0.3.0 |
| The simulator's `UPGRADE` fault | **Weaker.** It goes from level 3 to 4, so no seed runs `CatalogMigration` or merges records of levels 1 and 2, and that code still exists. [upgrades.md](upgrades.md) says so |
| `InitialLevelRestoreTest` | **Slightly weaker.** After `accept_loss` it asserts that the restore is accepted, and no longer that the index is complete. The boot check now reveals the restore, since the rule on epoch records is gone |
| `StoreMaintenanceTest` | The expected damage report is that of level 3. **Slightly weaker:** "deletes nothing" now uses term 1, because a later term's primary collects garbage |

## Other changes

| Check | Verdict |
|---|---|
| `DocumentChecker.keepUnorderedCopies`, `DocumentCheckerTest` | Stricter: the exemption is gone, and so is its sentence in tail-recovery.md |
| `DocumentChecker`, external versions | The two new exemptions apply only to writes that the workload did not make before. **Slightly weaker:** an id with both kinds of put, which is now half of the topic's keys, has no check of its conflict entries |
| `UndeleteChecker`, `SNAPSHOTS_ARE_COMPLETE` | **Slightly weaker,** with cause: a write that an earlier epoch committed but never acknowledged may be missing. undelete.md promises only acknowledged writes |
| `ConvergenceChecker.listSharedShards` | Skips the copies that a snapshot needs. `UndeleteChecker.findUnfinishedWork` still fails a snapshot that stays in progress. Nothing checks that the copies of a local snapshot regain their number |
| `FreezeChecker`, `ReadChecker`, `Operator`, `check_linearizability.py`, `clients.py`, the script of bursts-1 | Stricter |
| `LocalDataMutationTest`, `MergeMutationTest`, `UndeleteMutationTest` | The same mutants in the new source text, and one more |
| `LeadershipMutationTest` | The same mutant, now detected by a script |
| `RunbookTest`, `FailoverRetryTest` | As strict about order and data. They accept a suffix in a first-epoch generation's name, which depends on the timing of the catalog merge |
| `ReadCoordinatorTest.reportsCorruptCopyAndReadsAnother` | **Slightly weaker,** with cause: one more report of the corruption is allowed per hedge |
| `CatalogMergeTest`, `RetainedDeletionsOnFollowerTest`, `RestoresTest` | Follow copies that now stay longer. As strict |
| `CommitVerifierTest`, `SealedSegmentTest`, `RecordPackerTest`, `SegmentInputTest`, `RandomSearches`, `BurstDetectorTest`, `WriteQueueTest` | Stricter |
| `IdleWatchTest`, `LoadSamplerTest`, `FreezesTest`, `ThreadPrioritiesTest`, `TermDirectoryTest`, `FrozenGenerationTest`, `RollingUpgradeTest`, `Transcript` and the other fixtures | As strict, for the new behaviour or signature |
| Documented promises | None about data or answers is weaker. A rolling upgrade from 0.1.0 or 0.2.0 is now refused, as is `search_after` with `collapse` and a substitute for `missing`. A coordinator repeats only one read in 20 early or after a 429 |

## A rebuild that unfreezes keep restarting

This costs time, and no answer was wrong. `check_linearizability.py --regions 3 --nodes 1 --freeze --compaction --processes 2 --seed 157005` once did not converge within 120 s of a failover.
Two repetitions took 70 s and 13 s, and one without `--freeze` under 20 s, on 4 cores of a machine with a load of 200. The former leader's copy of one generation reported that it was stale.
In the log of the 70 s run, each unfreeze on the leader, every 2 to 13 s, starts a term on the follower, and the rebuild of the diverged copy starts again, ten times in all.
`onRoleAssigned` cancels a primary's rebuild in each term. A rebuild that takes longer than the time between two unfreezes may therefore never end. It has since been [reproduced and fixed](frozen-generations.md#unfreezes-during-a-followers-rebuild).
