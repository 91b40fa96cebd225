# Review of the checks of heap budgets, clients and accepted losses

A model that had not written them read these changes between 33bd959f and 569c3f54. It did not run the simulator or the history programs.

| Check | Verdict |
|---|---|
| `DataNodeTest.primaryThatMissedARolloverStoresNoCreateWithoutSource` | As strict. Only a generation can miss a rollover, and `WriteAdmission` answers a plain index's id check earlier. The assertion is unchanged |
| The script of recorded-2 | **Narrower trigger**: it waits for the freeze, so it omits a generation that expires unfrozen. Such a scroll still gets 404, as the manual and the bug's file say. It also requires a 404 of a scroll that would miss a match |
| `RandomVersionJoinTest`, `DocumentChecker` | Stricter. Each adds a condition to an exemption |
| The scripts of limit-10 and lead-17 | Stricter. They also require a 200, and a 503 without `allow_incomplete` |
| `SearchBudgetCoverageTest`, `FieldMentionsTest`, `RestoresTest`, `BurstDetectorTest`, the mutation tests | They keep their cases, and have new ones |
| `WriterLockTest`, `FuzzedShard`, `ClientCompatibilityTest`, `MergeScripts`, `RetentionScripts`, `UngroupedScripts` | As strict. No assertion, timing or seed changed |
| `Exemptions` | Stricter for a first `accept_loss`. A repeated one waives what every call used to. The checker takes the exclusions and the completeness from the leader |
| `CatalogChangeChecker` | Stricter where `CHANGE_VALUES` is active, and the same below that level, where no change has a value |
| `RetentionWorkload` (seeds-5) | The same without a stall. **Weaker for a rollover in a stalled batch**, whose events may expire early by the length of the stall; docs/lifecycle.md now says so. Stricter for a deletion in such a batch |
| `rules/registers.py` | **Weaker**: beside a deletion of the index, `_delete_by_query` may count a match that is already gone. That is what `DeleteByQueryEndpoint.recordResult` does. It excuses no surviving or lost document |
| `workloads/catalog.py`, `check_answers.py`, `check_mapping_conflicts.py` | As strict or stricter. The last accepts the unindexed values only after it has required `incomplete` |
