# Review of the checks of operation sets, names and merged mappings

A model that wrote none of these changes read their differences since 9377aa91. It ran no mutation.

| Check | Verdict |
|---|---|
| `DocumentChecker` | Stricter overall: the exemption for values that a voided write replaced is gone. One new exemption permits a conflict entry for a put whose version equals that of a delete without one. The manual says so, and it cannot hide a loss |
| `VersionModel`, `SimulatedRecord` | As strict, for the manual's new rule. The simulated `_version` does not start again at 1 after a delete, so only tests of real shards cover that |
| `VersionedTopic` | Stricter: adjacent versions, and noops |
| `MergeMutationTest` | As strict. Five mutants follow the moved code, and each removes the same rule or less of it |
| `CatalogChangeChecker` | Stricter. A change of a skipped alias member is exempt only if it has no value. A skipped record counts as held, since it now has that value |
| `ExternalVersionJoinTest` | The same assertions, on the new entry point |
| `CompactionPlannerTest`, `CatalogMergeTest`, `ForwardedWriteTest`, `TailImportTest`, `InMemoryShard`, `Region`, `CatalogSimulation` | New cases or arguments. No assertion changed |
| The script of known-19 | Stricter: all three regions, the flag, health and `accept_loss` |
| The script of operations-8 | As strict. It accepts a feature level above 4 |
| The other scripts that testers wrote for these bugs | Unchanged, apart from imports, equivalent helpers and one docstring |

## A check on real processes

Random histories of 3,000 ids, in a shared index and in one that each leader created, were compared with a replay of the manual's rule. They had puts, deletes, updates, noops and both version types.
No document differed with two or three leaders, after a compaction, or with a tail that 0.4.0 held. With two leaders none differed after two switchovers, and every stale version got 409.

After a switchover to a region that still ran 0.4.0, one id of the hidden index lost its latest put, as in [promise-6](bugs/promise-6-noop-update-voids-next-version.md). The likely cause is that this release repeats the join by its own rule, so upgrade a region before it leads again.
