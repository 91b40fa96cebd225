# snapshot-7: beside one missing root, a single failed snapshot stops all later ones

Status: fixed

- **Found by** a model tester of snapshots. Kind: backups stop. It takes one missing object and one failed snapshot.
- **Cause.** A removal wrote its catalog and then failed for good, so `catalog_key` was outdated. That catalog was accepted only through `last_failure`, which the next failure overwrote. It then passed for a second writer's.
- **Fix.** The report of a failure has the catalog that the attempt wrote, or the one of an earlier operation that it accepted.
  A request that waits for a snapshot also no longer gets the error of the retention that follows it.
- **Not repaired.** A repository that 0.4.0 has left in this state needs the steps in its error message.
- **Test.** `RepositoryAttemptTest.unreadableRootStopsNoLaterOperation`
- **Script.** `system-tests/cases/snapshots/snapshot_7_damaged_root_stops_all_snapshots.py`
