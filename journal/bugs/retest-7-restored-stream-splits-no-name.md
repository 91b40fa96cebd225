# retest-7: a recovered stream no longer splits its name after a restore

Status: fixed

- **Found by** a model tester of the fix of [retest-1](retest-1-restore-ends-split-name.md), on real processes. Kind: wrong answer. It takes a merge that renames a stream, and a restore or an undelete.
- **Promise.** A read of a split name is `incomplete` (catalog.md). A restore ends that only with `partial` (snapshots.md).
- **How it shows.** A merge has moved home's stream `ev-a` to `ev-a-recovered-...`. Both parts are restored under their names, without `partial`. A search of `ev-a` with `max_staleness=0` then gets 200 without home's event,
  and health reports no split. An undelete of the recovered stream has the same effect. A recovered plain index keeps its split.
- **Cause.** `SplitNames` recognizes a renamed stream by its oldest generation, which must still be called after the original name. `Restores.createTarget` calls every generation after the restored stream.
- **Same mistake, by reading.** `RestoreOptions.checkSplitNames` misses an index that hides an alias, and a stream that has the name once its generations from before the merge have expired.
  The two parts are published separately, so reads are complete until the second one appears, or if its restore fails.
- **Fix.** A stream that is restored under its own name keeps the names of its generations. `checkSplitNames` also covers a hidden alias, and compares the origin of a stream instead of its oldest generation; those two have no test.
- **What remains.** Between the publications of the two parts, a read of the first is complete. `GET /_restore` shows the other as running or failed.
- **Test.** `system-tests/cases/snapshots/retest_7_restored_stream_splits_no_name.py`
