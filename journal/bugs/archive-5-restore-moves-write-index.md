# archive-5: a restore gives an alias's writes to another member

Status: open

- **Found by** a model tester of the fix of [lead-5](lead-5-restore-stops-alias-writes.md), on real processes. Kind: wrong answers, in plain use. Release 0.4.0 passes the script.
- **Promise.** A restore keeps aliases, and `is_write_index` unless another member has `true` (snapshots.md).
- **How it shows.** An alias has three or more members, and one has `is_write_index: true`. After their restore, another has `true` and that one `false`.
  A put of an existing id then goes to the other index, so the alias reads both versions. With six equal members, three of six restores showed it.
  An alias without a write index, which had refused writes, took them after all six.
- **Cause.** Each index is published by itself. When the second unflagged member joins, `Aliases.addRestoredTarget` flags the first, as the only member that had the writes.
  The real write index comes later, and finds that another member has `true`.
- **Suggested fix.** Do not flag an only member that was itself restored from the same snapshot; it needs to be recognized also across several requests. Or record in each source whether its alias had another write index, or none.
- **Same mistake, by reading.** Undeleting the members one after another.
- **Script.** `system-tests/cases/snapshots/archive_5_restore_moves_write_index.py`
