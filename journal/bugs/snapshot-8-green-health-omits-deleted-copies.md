# snapshot-8: without a store, health is green while the copies of a snapshot are missing

Status: fixed

- **Found by** a model tester of snapshots. Kind: lost data. It takes an operator who replaces disks in turn, and waits for green after each.
- **How it showed.** Health was green 0.2 s after each of three replacements. The snapshot stayed `SUCCESS`, and its restore never ended.
- **Cause.** Health assessed only the indices that have names, and a snapshot's state only its placement.
- **Fix.** `LocalSnapshotMonitor` asks each copy whether it has the snapshot's end. Health is yellow while a voter lacks it. If no copy has it and every holder has answered or been removed,
  the snapshot is listed as `FAILED` and the problem is informational, because no rebuild will follow.
- **Rejected.** Recording the loss, or dropping the snapshot: a disk that was only unmounted can return.
- **Cost.** Without a store, a health request also asks the deleted copies. A node of 0.4.0 answers only whether its copy has started, so no loss is declared beside one.
- **Test.** `LocalSnapshotMonitorTest`
- **Script.** `system-tests/cases/snapshots/snapshot_8_green_health_omits_deleted_copies.py`
