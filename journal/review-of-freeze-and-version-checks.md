# Review of the checks that changed with frozen generations and external versions

A model tester that wrote none of these changes read the modified files of `simulation` and `system-tests` from 7c4828c5 to 7e2c8dcf. It ran no mutant.

| Check | Verdict |
|---|---|
| `DocumentChecker.keepUnorderedCopies` | **Weaker.** Another copy of a deleted event may stay, if it is a joiner's from the delete's epoch, or the delete is at the first feature level. The second limit was documented. The same commit, c33bd518, added the first to tail-recovery.md, as a case of "no write waited for the removal", and no file in `bugs` lists it. The exemption does not test whether the delete preceded the removal |
| `DocumentChecker`, conflicts | As strict: an id with external versions must have no conflict entry, which fits a workload whose puts all have versions |
| `LocalDataChecker`, `uuidsMergedInGroup` | **Slightly weaker,** with cause ([checker-2](bugs/checker-2-false-alarms-of-local-data.md)): an index that a group's leader ever hid may be merged |
| `LocalDataChecker`, `knownUuids` | **Slightly weaker:** a deletion excuses more writes. catalog.md allowed that before |
| `LocalDataChecker`, `isDiscarded` | Stricter |
| `RetentionWorkload` | Accepts a mirrored change and a promotion in one delta, exactly as it did in two. No promise is checked less |
| `UndeleteChecker`, `FreezeChecker` | Stricter: all writes of an index whose deletion was voided, and a new invariant |
| Mutations of retention and unfollowing | The same mutants in the new source text |
| Scripts of residual-29, shipper-3 and undelete-2, `_two_tails.py` | As strict. Their verdicts are unchanged, and the probe of residual-29 no longer helps the product |
| `ExportedTemplateTest` | Stricter: queries that got 400 must now match |
| `RejectedRequestTest` | Skips the new `_tasks` routes, which change no catalog |
| `CatalogLeaseTest` | A new test, which asserts a duration of under 3 s. Other system tests assert none |

## States that the simulator does not reach

| Guard | Never simulated |
|---|---|
| `DocumentWorkload` sends no external version while `precedesJoin` | The versioned branch of `PageJoin.planNewWrite`, for a joiner's documents |
| `VersionedTopic` | `external_gte`, and unversioned puts or updates of a versioned id |
| `FreezeSimulation` limits creates with ids to 3 s of every 23 s | Nothing: the other modes send them all the time. Without the pauses no generation would stay frozen |

## Runs on real processes

The same tester compared searches with OpenSearch 3.5 and with their own pages, and recorded clients under faults. It found [types-1](bugs/types-1-cardinality-counts-unsigned-twice.md) to
[types-6](bugs/types-6-composite-repeats-double-without-exponent.md), and no lost write. It wrongly suspected that shared packed channels give a follower with a limited certificate other indices' records: such a
session is never packed, and two heap dumps of the follower held none.

One run of `check_rolling_upgrade.py` with `--processes 1` proved nothing. Its clients create no key group while their last write is unanswered, and stop writing to a group after five unknown outcomes.
The first node stopped while there was only one group, so they only read from then on. They now replace such a group, and a record fails if a minute of it has fewer than 100 acknowledged writes.
Three upgrades of three regions from 43a9ebe2 then showed no violation: two with one node per region to ade1dda2, one of them with `--sparse --compaction`, and one with three nodes per region, after the fix of checker-4.

## Unit tests and scripts, up to 87341596

A model read these changes, and ran nothing. Four tests and one script became weaker, and were not restored at once. The first two are strict again: each fails on the mutant of its row.

| Test | Verdict | Reason |
|---|---|---|
| `CommitVerifierTest` | **Weaker** | It empties the page pool before the scrub too, so a scrub that trusted pooled pages would pass. The product's scrub bypasses the pool. Omit that eviction for `verifyFiles` |
| `SealedSegmentTest` | **Weaker** | The wrong row is tested only in a follower's fallback. A leader that omitted the final `verifyWithDictionary` would pass |
| `BurstDetectorTest` | **Weaker** | The weak primary takes 16,000 events/s instead of 12,000, and no test checks the limit of five generations any more. The bounds against a runaway are new |
| The script of bursts-1 | **Weaker** | Its target is the accepted rate instead of twice that, so a primary that saturates far below the target may stay unrelieved |
| `CatalogLeaseTest` | **Weaker** | Its timed assertion was removed, so a 503 after 10 s passes. `CatalogGateTest.readWaitsForAnElectionButIsRefusedAtOnceWithoutAControllerMajority` now covers that without a clock |
| `FailoverAgentTest` | As strict, with a gap | No case checks that a reachable member that knows a rival prevents the early end of the wait after a boot |
| `SegmentInputTest`, `LateDamageTest`, `RowVerifierTest`, `FailureDetectorTest`, `OpenSearchDifferentialTest`, `RejectedRequestTest` | As strict | |

`BurstDetectorTest` and the script of bursts-1 have since been restored, and pass with a [handover from the saturated primary](primary-selection.md). The test's primaries now hand over when asked,
it also tries 4,000 events/s, and a growing stream reaches the limit of five generations.
