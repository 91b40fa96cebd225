# Review of the checks changed after the fixes were integrated

A model that wrote none of these changes read them up to ee412e27, and compared the scripts with the versions that first showed their bugs. It ran nothing.

| Check | Change | Verdict |
|---|---|---|
| `DocumentChecker.mayBeRefusedAtJoin` | A joiner's versioned write is optional if any write from outside a joiner has that version or a higher one | Weaker, and could hide a loss. It includes writes made after the adoption, and equal versions under `external_gte`. Such an id also skips `checkConflicts`. The manual's rule names only earlier writes |
| `DocumentChecker`, other allowances | A reordered write counts only at its new origin. An exempt conflict entry is matched by source instead of origin | Slightly weaker. The first requires the moved write to be covered; the second can hide only a surplus entry |
| `LocalDataChecker`, `CatalogChecker` | A joiner's write enters the catalog in the epoch that adopted it | Weaker, as [deletable-2](bugs/deletable-2-joiner-write-precedes-unseen-deletion.md) requires. Only writes from before the offer qualify |
| `LocalDataWorkload`, `CatalogWorkload` | No write to an index that the node knows to be deleted | Fewer histories, the same assertions. They copy the test of `WriteAdmission`, so they cannot detect its removal |
| The script of limit-13 | A violation also needs a search of more than 3 s | Weaker. It still detects its bug, where the write took as long as the search. It misses a stall that outlasts the search's response |
| The script of hidden-1 | It waits 180 s instead of 90 s for `_erasure` | The same assertions. It no longer detects an erasure that takes between those times |
| `MergeByOriginTest` | It expects `incomplete`, and sends `accept_loss` before the former assertion | Stricter, for the manual's new rule. It does not assert the 503 before `accept_loss` |
| `ControllerRepairTest` | Either survivor may report the failed vote | As strict. Both must report a problem, and a commit must follow the repair |
| `ConsoleTest` | It waits for the retention lease before the pause | As strict. A count of 0 had meant either expired or not yet recorded. It hung in 2 of 5 runs before and 0 of 10 after, as its author measured. It no longer pauses a follower without a lease |
| `ScriptedSealingTest` | It discards the warm-up's handovers | Stricter: each fault follows a new offer |
| `RetentionGuardTest` | The empty generation gets a sample; new cases | As strict. Both assertions remain |
| `MembershipWithoutGroupTest` | Its nodes have `has_object_store` | As strict with a store. It has no case without one: see below |
| The script of admin-1, `list_objects` | They tolerate a file that has vanished | As strict. Every listed object is still missing before the snapshot |
| The scripts of frozen-1 | The original is unchanged, and two are added | As strict. Both with a group now pass at the refused creation. Only the one without a group reaches the merge, and it checks no token of the tail on the leader |
| The scripts of crash-2 and crash-3 | Votes fail for 12 s and a catalog change must succeed; 90 s of load again | Stricter |
| `ControllerMutationTest`, `NameMutationTest`, `WriteMutationTest` | The patterns follow the code | As strict. Each removes the same rule |
| `NameSimulation` | Half of the seeds start with 12 changes of each name | The same checker, with larger aliases. The additional draw changes what each seed runs |
| `RequestLeasesTest` | A lease is exactly 8 s instead of above 16 s. The case for a request's size is gone | As strict for the new rules: a limit, and renewals |
| `TargetResolutionTest` | A versioned delete creates no index while a former leader is awaited | As strict, for the opposite rule |
| `RollingUpgradeTest`, `ReleasedDataTest` | They add 0.4.0. Extraction omits the `birth` marker | Stricter in coverage. The former release keeps its tests |
| `AliasMergeTest`, `BulkWriteTest`, `CatalogBudgetTest`, `RandomVersionJoinTest` and other unit tests | New cases or equivalent helpers | As strict or stricter |

## The wait of known-23 without an object store

Since 945bfcb4, `BootPositions.mayRevealLostWrites` is false if no node has `has_object_store`. Release 0.4.0 sets that field, and node records survive a boot, so neither that release nor a late registration ends the wait.

A restored leader can still claim completeness falsely in three cases, all found by reading. The code before [known-23](bugs/known-23-restored-leader-complete-while-store-is-down.md) did so too.

- Its data nodes start without the store in their configuration, for example because the store is down. `docs/failover.md` omits this exception.
- Its node records come from the release of feature level 3 (43a9ebe2), which stores boot positions but does not set the field. The wait is absent until an upgraded data node registers.
- All of its data nodes are removed before their replacements register with its dedicated controllers.

`CompletenessMonitor` applies the condition only while the cluster is incomplete, so a node that later registers with a store does not restart the wait.
Ending the wait only if data nodes exist and all have `restores_from_copies` would close the last two cases. Only `accept_loss` is safe in the first.

## Changes after this review

- The wait now ends only if data nodes exist and all have `restores_from_copies`. The manual names the first case, and `MembershipWithoutGroupTest` covers both branches.
- `mayBeRefusedAtJoin` counts only writes whose log lacked the joiner's write, and no equal version under `external_gte`.
- `MergeByOriginTest` asserts the refusal before `accept_loss`.

A further model read these three changes. It found the wait right and both tests stricter, but did not accept the allowance. It still includes a write made after the adoption
and before that shard's merge, so a partial update that reaches the version could hide the loss of the joiner's fields. Such an id also skips `checkConflicts`.

Another model compared the upgrade tests with those of 9377aa91, and found none weaker. `ReleasedDataTest` omits the `birth` marker, so no test parses a released one.

The allowance has since been removed. `DocumentChecker.orderWrites` moves a joiner's last versioned write to the join branch of its hidden index, and the model then requires one outcome and its conflict entries.
`DocumentCheckerTest` has the partial update that the allowance could hide. A second model [accepted this change](review-of-checks-after-the-speed-work.md).
