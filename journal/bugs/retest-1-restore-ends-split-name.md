# retest-1: after an undelete or a restore, complete reads of a split name lack an acknowledged write

Status: open

- **Found by** a model tester of the fix of [archive-3](archive-3-snapshot-of-split-name-succeeds.md), on real processes. Kind: wrong answer. It takes the failover of [known-20](known-20-complete-read-lacks-recovered-index.md), and a restore.
- **Promise.** A read of a split name is `incomplete` (catalog.md). A deleted index's snapshot is `PARTIAL` if reads were `incomplete` at the deletion (undelete.md).
- **How it shows.** A merge has moved a document of `orders` to `orders-recovered-...`. The deletion of `orders` leaves a `SUCCESS` snapshot. After the undelete, a search with `max_staleness=0` gets 200 without that document,
  its delete gets 404, and health is green. A restore of `orders` alone from a snapshot of `*` also answers as complete; archive-3 lists that as not covered.
- **Cause.** `DeletedIndices.recordIndices` sets `was_incomplete` without asking `SplitNames`. `SplitNames.addRecoveredTarget` ends a split at any later deletion of the name, also if the name's index was restored from that deletion.
  `RestoreOptions.selectTargets` does not ask which parts a selection omits.
- **Suggested fix.** Set `was_incomplete` for an index whose name is split, and refuse a restore that selects one part without `partial`. Keep the split if the name's holder was restored from an index that is older than the rename.
- **Same mistake, by reading.** If both parts are restored under new names, the recovered one is an unwritten copy and splits nothing. A restored recovered stream gets generations called after its own name, and so splits nothing either.
- **Script.** `system-tests/cases/snapshots/retest_1_restore_ends_split_name.py`
