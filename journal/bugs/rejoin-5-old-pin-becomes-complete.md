# rejoin-5: a point in time that lacks writes reports complete pages after the live index is repaired

Status: fixed

- **Found by** a model tester of the fixes of merges, on real processes. Kind: wrong answer, in the flag only. Trigger: the manual's repair of a split name or of unindexed values, while a point in time is open.
- **Promise.** Each page comes from the pinned documents, and `_freshness` says whether it can lack a write (search.md).
- **How it shows.** A point in time is opened with `incomplete: true`. The operator copies the recovered documents and deletes their index, or corrects the values and sends `accept_loss`.
  Later pages still lack those documents, but report `incomplete: false`.
- **Cause, by reading.** `ReadCoordinator.runAttempt` hands the planner the catalog's freshness, and adds the omissions of `SplitNames` and `UnindexedReads` afterwards. `PinRead` stores the value without them, and each page derives them from the current catalog.
- **Fix.** A read whose target lacks writes marks its pins as incomplete (`ShardRead.markIncomplete`), for points in time and scrolls alike.
- **Same mistake, by reading.** A scroll uses the same pins.
- **Script.** `system-tests/cases/merge/rejoin_5_old_pin_becomes_complete.py`
