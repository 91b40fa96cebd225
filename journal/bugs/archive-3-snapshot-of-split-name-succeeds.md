# archive-3: the snapshot of a split name is `SUCCESS` without an acknowledged write

Status: fixed

- **Found by** a model tester of the fixes of snapshots, on real processes. Kind: an incomplete backup that reports success. It takes the failover of [known-20](known-20-complete-read-lacks-recovered-index.md), and a snapshot that selects by name.
- **Promise.** While reads are `incomplete`, a snapshot fails, or is `PARTIAL` on request (snapshots.md).
- **How it shows.** A read of `orders` is `incomplete`, because a merge moved one of its documents to `orders-recovered-...`. A snapshot with `indices: orders` is `SUCCESS`, and a complete read of its restored index lacks that document.
  A policy's retention counts such a snapshot as complete.
- **Cause.** `SnapshotCapture.waitForCatalog` asks only for the catalog's freshness. `ReadCoordinator` also asks `SplitNames.findOmission`.
- **Fix.** The capture asks `findOmission` with the selected names. The snapshot is then `PARTIAL` on request, and otherwise fails at once and names the omitted part. One of `*` has both parts.
- **Rejected.** Adding the omitted part unasked: a restore with one new name would then be refused, and one of that name alone would still lack it.
- **Not covered.** A restore that selects one part of a snapshot with both.
- **Script.** `system-tests/cases/snapshots/archive_3_snapshot_of_split_name_succeeds.py`
