# Review of the checks that changed after 43a9ebe2

A model reviewer that wrote none of these changes compared each with the brief and the manual. The verdicts come from reading, unless a seed or a run is named.
The reviewer narrowed six exemptions, which a [second review](#second-review) confirms. The first review covers the changes up to 1239101d. No fault test of `system-tests/src` has a new limit, timing, workload or seed.

## Simulator: too wide, and narrowed

| Exemption | What it also excused | Now | Its seed, with the narrower form |
|---|---|---|---|
| `CompactedRemovals` (events-2) | An event whose source was on no disk at one replacement, although a later replacement brought it back | Each replacement decides again | 70092805 passes on 43a9ebe2 |
| `RetentionChecker.awaitsNewerTemplate` | Writes under a replaced template | It covers only the comparison of policies | 70086590 passes on 43a9ebe2 |
| `LocalDataChecker.mayUpdateUnseenVersion` | Any delete in an index that was ever unfollowed. The manual limits only those from before the promotion | It requires that order | 90001843 passes on e4993529 |
| `LocalDataChecker.checkOrder`, `from_joiner` | A leader's own writes in such an index | Only a follower's write counts as offered | 92002080 passes on 4d6df37c |
| `UndeleteChecker.checkSnapshot` | Every write up to the epoch of a voided deletion, also those that the deleting cluster held | Only the writes that it lacks | Seeds 1 to 600 pass |
| `UndeleteChecker.checkRestoredIndices` | The whole index after a voided deletion, with the writes that voided it | Later epochs are checked | The same |

With the narrower checkers on 8b8b7897, the first 500 default seeds passed, as did 400 of `--local`, 2,000 of `--catalogs` and 1,000 of both options. These sweeps are too small
to meet the rare cases. No mutant was run, and no seed is known that only the narrower forms catch.

A first narrowing of `mayUpdateUnseenVersion` required the put and the delete to be in different copies, and seed 90001843 failed. There two leaders wrote the shared copy,
and a third cluster had unfollowed it. The manual's "in either copy" covers that. The visible document then has the value of an update that the delete had seen. catalog.md now says so.

## Simulator: confirmed

| Change | Verdict |
|---|---|
| `CatalogChangeChecker.mayBeSpared` | It needs a committed and destroyed write of a later branch to that very index. Such a write voids the deletion |
| `ReorderChecker`, `isConcurrentEpoch` | As wide as its sentence in failover.md, and epoch records are never dropped. That sentence is new, so the promise was reduced to match, within the stated limit of two concurrent leaders |
| `SimulatedRecord`, the repeated delete of an event | The model takes the operation from the product, but `ReorderChecker` verifies its real-time order, as for documents |
| `PolicyAssignments.forgetRequests` | A restored cluster has not seen the later requests. `checkNoDeletionStarts` checks the same steps without this exemption, unless a user's command shares the step |
| `RetentionChecker`, holds | Stricter. `checkGenerations` compares with the policy behind an inherited hold, which no template asked for |
| `LocalDataChecker.hasUndeletedCopy` | A voided deletion has deleted nothing. It uses the rule that `checkVisible` already had |
| `LocalDataChecker.mayBeSpared` (identity-8) | It keeps the conditions of `mayUpdateUnseenVersion`. The value of an update that its cluster replaced and deleted can return. The sentence of catalog.md that allows this came with the exemption |
| `LocalDataChecker.listDeletedCopies` | A follower's deletion has no effect on a copy that its earlier promotion has shared |
| `--local` deletes unfollowed indices after a refused promotion | It now avoids the joins of unfollowed copies. `--reunions` keeps them, with the same 150 seeds and the mutants, so a sweep needs both modes |
| Purges removed from `DocumentChecker` and `Exemptions` | Stricter |
| `LocalDataWorkload.enterGroup` | It follows the new 400. No seed now forms a group with an unfollowed index, although a group of 43a9ebe2 may hold one |
| `ConvergenceChecker` skips the indices of `UndeleteWorkload` | They exist only in the new mode, which has its own checker |
| `RetentionMutationTest`, `MergeMutationTest`, `UndeleteMutationTest` | Each dropped mutant lost its code or has a replacement. Other mutants changed only their package |
| `DiskFaultInjector` | It excuses no lost write. It is weaker for availability: after damage and a new epoch, a needless quarantine passes, also in a region that leads |

`SUCCESS` in undelete.md means "every write that the index acknowledged". The checker still lets it lack the tail of an earlier leader that deleted the same index, which catalog.md allows.

## Scripts and tests

| Change | Verdict |
|---|---|
| `PurgeMergeTest` deleted | Two of its tests did not depend on purges, and one was the only unit test of `ShardIndex.scanTimeRanges`. `CompactedShardTest` restores both |
| overlap-3 | **Weaker.** The script cannot reach its trigger, so only `ReadoptedIndexTest` guards the fix |
| twins-2, overlap-1 | They require the refusal and still check the documents. They no longer run a group's adoption of an unfollowed copy |
| barrier-1 | **Weaker.** A loss that an earlier release accepted is no longer tested, and is an upgrade step. On 43a9ebe2 the script cannot pass for another reason: it needs level 4 |
| residual-36 | **The expectation changed** from a join to a health problem, and a join once the index is deleted. No data is lost, but the wait remains |
| bucket-9 | **Weaker in its second half,** after a failure under load. Any new `cluster_uuid` of the original leads to the runbook's step, so a needless one passes. The check that the drill deletes nothing is unchanged |
| Scripts that promote with an unfollowed index | They require the 400, set `force` and keep their checks |
| `MappingTest`, `FollowedCatalogTest` | A new feature accepts the former input, and each has another refusal in its place |
| plain-2 deleted | Its promise was withdrawn, and mappings.md says so |
| record-4 | The second region returns after at most 20 s. The script still fails on 43a9ebe2 |
| successor-2 | Stricter, and it still fails on 43a9ebe2 |
| `?purge=true`, `cluster.undelete.period`, `take_over_store` | They restore the deletions that the scripts need, with equal assertions. `UndeleteTest` covers the default period. Earlier releases lack these requests, so these scripts need their earlier versions to show their bugs there |
| `restore_snapshot`, `DiskFaults.restoreSnapshot`, `copyDisk` | Needed: a detected file copy would pass for the wrong reason |
| audit-6, `AbandonedTailsTest`, `DeferredJoinTest`, `VoteGuardTest`, `OwnedStoreTest`, `ZoneNameTest`, `TailImportTest` | Each follows a documented new rule, and asserts as much or more |
| `RetentionGuardTest`, `UnfollowedCopyTest` | A hold keeps data at least as long as the former result |
| diskcheck-3, `ColdFileTest`, `PlacementTest`, `EndpointSecurityTest`, `CompactionTest`, feature level `>= 3` | As strict |
| `RollingUpgradeTest` | It starts from 43a9ebe2, and subclasses keep both earlier releases |
| `BootValidatorTest`, `RetainedDeletionsTest` | Moved. Every test method remains |

## Second review

A second model reviewer, which wrote none of these changes, read them up to 32549a3e. It built and ran nothing, and rejects none.

| Change | Verdict |
|---|---|
| `LocalDataChecker.isCopyDeleted` | Confirmed, although it excuses more. A cluster unfollows an index again only after its promotion has shared the earlier copy, and catalog.md gives a follower's deletion no effect on the leader. A leader's deletion still covers every unfollow id |
| `CatalogTest.namesTheInvalidSetting` | Confirmed. api.md allows `warm`, which `ExportedTemplateTest` uses. `frozen` must get the same error type and be named |
| The six narrowed exemptions | Confirmed. Each excuses a subset of its earlier cases. Epochs start at 1, so `checkRestoredIndices` skips no write of an index without a deletion. **A gap remains:** after a voided deletion it skips the restored documents and the writes up to that epoch, although catalog.md keeps the index "with all its documents". That exemption has since been removed: 1,500 seeds with 50 voided deletions pass without it |
| `OpenSearchDifferentialTest` | Confirmed. Convoy gets the same request, and its hits must equal those of the peer's exhaustive search. Totals and aggregations still come from the original request. The peer's recorded order was invalid, but its cause is only inferred |
| `recorded/writes.txt` | Confirmed. api.md sends a write to an alias's only member, so the delete must now get the peer's response |
| `check_split_catalog.py`, `check_mapping_conflicts.py` | They add an option and, with one release, five field types. The former cases and checks remain |
| `ruff.toml`, `junit.py` | One more lint rule with a target version, and a limit on the simulator's young generation. No timeout, workload or seed changes |
| Other existing tests since 1239101d | Only additions, except for `BootValidatorTest` |
| `BootValidatorTest` | Stricter than on 43a9ebe2. Its earlier test keeps its cases and assertion. The test of file copies keeps its five cases and gains three |
| `RetainedDeletionsTest` | Stricter than on 43a9ebe2. Every assertion remains, and two helper methods were extracted or gained a parameter |
| `TailImportTest` | It now requires the refused document to be stored, and still requires its conflict entry. The two deleted tests needed purged tombstones |
| `PurgeMergeTest` | Five tests needed purged tombstones, which no release enabled. `CompactedShardTest` has the other two with equal assertions, and a log reset instead of the purge |
