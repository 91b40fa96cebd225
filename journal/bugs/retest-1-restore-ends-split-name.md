# retest-1: after an undelete or a restore, complete reads of a split name lack an acknowledged write

Status: fixed

- **Found by** a model tester of the fix of [archive-3](archive-3-snapshot-of-split-name-succeeds.md), on real processes. Kind: wrong answer. It takes the failover of [known-20](known-20-complete-read-lacks-recovered-index.md), and a restore.
- **Promise.** A read of a split name is `incomplete` (catalog.md). A deleted index's snapshot is `PARTIAL` if reads were `incomplete` at the deletion (undelete.md).
- **How it shows.** A merge has moved a document of `orders` to `orders-recovered-...`. The deletion of `orders` leaves a `SUCCESS` snapshot. After the undelete, a search with `max_staleness=0` gets 200 without that document,
  its delete gets 404, and health is green. A restore of `orders` alone from a snapshot of `*` also answers as complete; archive-3 lists that as not covered.
- **Cause.** `DeletedIndices.recordIndices` sets `was_incomplete` without asking `SplitNames`. `SplitNames.addRecoveredTarget` ends a split at any later deletion of the name, also if the name's index was restored from that deletion.
  `RestoreOptions.selectTargets` does not ask which parts a selection omits.
- **Same mistake, by reading.** If both parts are restored under new names, the recovered one is an unwritten copy and splits nothing. A restored recovered stream gets generations called after its own name, and so splits nothing either.
- **Fix.** The deletion of a split name leaves a `PARTIAL` snapshot. A restore of such a name needs `partial`, unless it restores both parts under their names, where reads stay `incomplete`.
- **Rejected.** Resuming the split after the undelete. `partial` is the consent to lack those documents, as after any other `PARTIAL` snapshot.
- **Test.** `system-tests/cases/snapshots/retest_1_restore_ends_split_name.py`
