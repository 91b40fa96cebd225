# Review of the checks that had no second reader

A model reviewer that wrote none of these changes read their history since 43a9ebe2. Each mutation below was a temporary change of the product.

## Tests

| Check | Verdict | Mutation |
|---|---|---|
| The removed mutant *a copy answers before replication has processed a failover* | **Still weaker in one way:** `UnprocessedFailoverTest` shows that the rule works, but nothing shows that it is needed. The test lacked an epoch that arrives together with a change of an index, and has that case now | The removed mutant fails 4 of 6 cases. Without the second comparison of epochs, only the new case fails |
| `LookupCostTest` | **Was weaker.** The extra read is gone: see [below](#the-late-hedge) | One more checked shard per request fails 7 of 19 cases. It failed 1 of 15 before |
| `NoisyFleetTest.searchReplicasLevelOff` | **Was weaker, and stays so.** It had lost its bound of 60 replicas after 6 minutes. The product now has 74 then and 85 after 12, as [primary-selection.md](primary-selection.md) records. The new bound is 100 | A threshold of 30 searches a second gives 95, which fails the bound on growth. No mutation reached 100 |
| `BurstDetectorTest` | **Was slightly weaker.** The backlog that no split cures had moved from 4,000 to 7,000 events a second, and now runs with both. The test of long tails left with its rule. Most nodes are now slow in the test of speeds, because with a quarter of them no set gets a slow voter | |
| `ThreadPrioritiesTest` | As strict. Its exact values follow the new policy: 98 of 100 intervals are one trial in 50 | |
| `WriteQueueTest` | Stricter. A scripted clock replaces its sleeps | |
| `RollbackWithoutStoreTest` | As strict. The assertion moved to `TestCluster.restartWithoutStores` | |
| `InitialLevelRestoreTest` | **Was weaker.** It now asserts that a merge is outstanding until `accept_loss`, and not afterwards. An assertion on the index's own flag could not fail, since the flag is never set here. `TailSourcesTest` covers that flag | Fails if the merge is never outstanding, and if it stays so |
| `StoreMaintenanceTest` | As strict. Term 1 keeps the collection after an election out of the test, and `newPrimaryReportsAndDeletesWhatItsPredecessorLeft` covers that | Collecting each verified shard fails it |
| `ReadCoordinatorTest` | As strict as the product allows. A hedge forgets the nodes that failed, and without one the test requires exactly one report | A second report fails it |
| `LoadBalancerTest`, `GroupingExecutorTest` | No assertion changed | |

Of the 19 files with fewer assertions than at 43a9ebe2, only `RollbackWithoutStoreTest` was named in no earlier review.

## Checkers

| Checker | Verdict | Mutation |
|---|---|---|
| `ConvergenceChecker` | **Was weaker.** Each shard of a local snapshot must now end with its number of voters, all reliable and equal | With one voter for a deleted index, 2 of 12 `--undelete` seeds fail, and none did before |
| `DocumentChecker` | **Was weaker.** For an id with both kinds of put, it now checks the conflict entries of the writes after the last one with an external version. Earlier writes stay unchecked, because a merge may void the write that replaced them | With no entries for the topic's ids, 1 of 60 seeds fails. That seed passed before |
| `UndeleteChecker` | As strict as the promise. It exempts only a write of an earlier epoch that no client saw acknowledged and that the deleting region does not hold. The workload does record each acknowledgement | |

With both changes, 400 default seeds from 166,001,000 passed, 600 of `--undelete`, 100 each of `--local` and `--reunions`, and 60 of `--freeze`.

## The late hedge

The old test ran four lookups and reset the counters before each. On two overloaded cores, 360 repetitions exceeded the original bound 63 times, 21 of them with the same 5 checks for 2 reads as in CI.
Every excess followed a lookup with a hedge, and the counts since the start of the cluster never exceeded the bound. The loser of a hedge is therefore the cause.
Two losers can be late at once, so one extra read was not a bound either. Each preference now gets its own cluster, and the test with all four no longer resets the counters.
The bound of the opened shards by the checked ones had also been dropped. It is back, with the opened shards read first.

## The slowest mutants

| Mutant | Seeds searched | In CI | With a script, at a load average over 100 |
|---|---|---|---|
| A restored leader repeats an incarnation | 103 | 381 s | 8 s |
| A promotion without a group does not wait for the read lease | 22 | 189 s | 12 s |
| A leader without a group needs no read leases | 4 | 37 s | 40 s |

The scripts violate the same invariants as the seeds did. Half of the 18 mutants moved from `LeadershipMutationTest` to `CompletenessMutationTest`, so that they run as two jobs.
From CI's times for the other 15, each job should take 200 to 300 s, where the one took 1,014 s.

## The quick subset

From a fresh clone on two cores, beside a load average of 80 to 200, `bin/test` passed in 16:29, with 25 CPU minutes. `NoisyFleetTest` took 196 s, `DifferentialSearchTest` 105 s and `BurstDetectorTest` 62 s.
They now run only with `--all` or by name. A second fresh clone then passed in 13:41, with 19 CPU minutes, beside a load average of 100 to 150.

## The last changes

The model of the [independent check](promises.md) read these two, and wrote neither.

| Change | Verdict |
|---|---|
| `RuntimeRulesTest` exempts `HandshakeExecutor` | Confirmed. The rule has one more exception, of the same kind as the log's: the transport cannot depend on `NodeExecutors`. The class has one daemon thread and a bounded queue, and closes with its transport |
| The fix of [alias-2](bugs/alias-2-member-without-group-counts-as-holder.md) | Confirmed, apart from [alias-3](bugs/alias-3-overtaken-poll-counts-as-holder.md). The script is unchanged. Its change got 200 and was lost in three runs before the fix, and got 503 in one run at 775c5891. The control still got 200 and kept the value. The fixtures of `CatalogMergeTest` gained the new inputs, and lost no assertion |

Another model reports that it read the day's changes of `TransportSecurityTest`, `SearchSchedulerTest`, `ThreadPrioritiesTest`, `ReadCoordinatorTest` and `LookupCostTest`, and found them as strict for the new limits.

A third model read these two, and wrote neither.

| Change | Verdict |
|---|---|
| The script of election-2 waits until the winner's first entry is in its log file | As strict. The assertions are unchanged, and the wait fails on its timeout |
| `system-tests/history/checker.py` lets a `noop` with an unknown outcome take effect in a merge | Justified, but wider than needed. Such a `noop` has no end, so it may apply after writes of later stable periods, and could hide a lost update or delete of its id. Updates with an unknown outcome already had that gap. Both should end at the next stable period |

The changes to the fixture of `CatalogMergeTest` and to `check_mapping_conflicts.py` were also read by a model that did not write them. They remove no assertion.
