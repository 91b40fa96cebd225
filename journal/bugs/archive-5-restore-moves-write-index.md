# archive-5: a restore gives an alias's writes to another member

Status: fixed

- **Found by** a model tester of the fix of [lead-5](lead-5-restore-stops-alias-writes.md), on real processes. Kind: wrong answers, in plain use. Release 0.4.0 passes the script.
- **Promise.** A restore keeps aliases, and `is_write_index` unless another member has `true` (snapshots.md).
- **How it shows.** An alias has three or more members, and one has `is_write_index: true`. After their restore, another has `true` and that one `false`.
  A put of an existing id then goes to the other index, so the alias reads both versions. With six equal members, three of six restores showed it.
  An alias without a write index, which had refused writes, took them after all six.
- **Cause.** Each index is published by itself. When the second unflagged member joins, `Aliases.addRestoredTarget` flags the first, as the only member that had the writes.
  The real write index comes later, and finds that another member has `true`.
- **Fix.** An only member gets the flag only if it cannot have shared the alias with the restored source: it is that source's own stream, or the source had the alias alone (`unshared_aliases`).
  After an undelete, a member that was itself restored does not count, because the last of several deleted members had the alias alone. Otherwise the alias regains its former flags.
- **Rejected.** `is_write_index: false` on a member that returns first would change the restored alias. Sparing only restored members would still flag one that was never deleted.
- **A new member after several.** A source also records the latest change of its aliases (`aliases_origin`). An only member that has joined since, and was not itself restored, keeps the writes.
- **What remains.** A source from 0.4.0 records neither, so a new only member cannot be told from a former one. A restored only member cannot either. The alias then regains its former flags, and refuses writes until one is set.
- **Tests.** `RestoresTest.undeletedMembersGiveTheirAliasItsFormerFlags`, `RestoresTest.undeleteLeavesTheWritesWithTheMemberThatHasReplacedIt`, `RestoresTest.undeleteLeavesTheWritesWithTheMemberThatHasReplacedSeveral`
- **Script.** `system-tests/cases/snapshots/archive_5_restore_moves_write_index.py`
