# import-2: a commit that is recorded after the tail was reported stays unmerged

Status: fixed

- **Found by** a model, by reading its fix of [import-1](import-1-restored-leader-misses-imported-commit.md), and shown by a model tester on real processes. Kind: lost data, and a shard that stays stale.
- **Trigger.** During an upgrade, an upgraded follower imports a commit while its leader, which runs 0.3.0, is restored without `mark_restored`.
- **How it showed.** The leader answered complete reads with 10 documents. The follower had 110, and refused fresh reads for good.
- **Cause.** 0.3.0 sends no `TailRequest.incarnation`, and `TailExport.checkImportIncarnation` let such a request pass during an import.
- **Fix.** A request without an incarnation is deferred during every import.
- **Cost.** Until it is upgraded, such a leader stays `incomplete` as long as the import runs.
- **Not shown.** Two further sequences were tried on real processes, and repaired themselves. In one the follower's stalled controllers record the import after its report; their first answer makes the leader request every report again.
  In the other the import is that of `StoreMaintenance.startRepair`, which defers no request.
- **Test.** `TailExportTest`, and `system-tests/cases/objects/import_2_old_leader_misses_running_import.py`.
