# classifier-4: nine simulator seeds fail for unknown causes

Status: dismissed

The simulator found them among seeds 70,000,000 to 70,099,999. All were traced at 43a9ebe2, and none is a bug that has no file of its own. With the corrections of
the checkers applied to that commit, all but 70053015 pass.

| Seed | Cause | Change |
|---|---|---|
| 70092805 | [events-2](events-2-old-removal-is-not-undone.md). All three regions were restored within 5 s, and the only holder of the removed copy had compacted the removal | `CompactedRemovals` exempts exactly that case |
| 70066180 | A restored leader ordered its update after the delete of a forced leader that it had not heard of. The two were concurrent | A stated limit. `ReorderChecker` exempts the unknown epochs without a group |
| 70053015 | A missing policy's name was bound to another cluster's policy, as in [classifier-2](classifier-2-second-merge-step-leaves-shorter-retention.md) | A merge holds such an index |
| 70082865 | Checker. A restore destroyed the only copy of the later request for a policy | `PolicyAssignments` forgets the requests after the backup |
| 70086590 | Checker. It took a restored leader's obsolete template for the newest | `RetentionChecker` skips a replaced template until the catalogs are merged |
| 70065735, 70066185 | Checker. Later writes voided the deletion, and restores then destroyed those writes | `CatalogChangeChecker` counts destroyed writes too |
| 70076848 | [liveness-1](liveness-1-simulated-node-replaces-its-registration.md) | None |
| 70096539 | [classifier-3](classifier-3-repair-repeats-quarantine.md) | See there |
