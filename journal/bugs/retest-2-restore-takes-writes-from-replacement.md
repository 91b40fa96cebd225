# retest-2: a restored index takes an alias's writes from the only member that has replaced it

Status: fixed

- **Found by** a model tester of the fix of [archive-5](archive-5-restore-moves-write-index.md), on real processes. Kind: wrong answers, in plain use.
- **Promise.** After a restore, "an only member that has replaced it, or is its own stream, keeps the writes" (snapshots.md).
- **How it shows.** `orders-1` has `is_write_index: true`, and is deleted. `orders-2` becomes the alias's only member, without the flag, and takes writes. After the undelete of `orders-1`, the writes go to that index.
  A delete of a newer document gets 404 and leaves it, and a put of its id makes the alias read both versions.
- **Cause.** `RestoredIndices.joinAlias` returns before its test for a new member if the source has the flag, and `Aliases.addRestoredTarget` yields only to a member with `true`.
  [lead-5](lead-5-restore-stops-alias-writes.md) made that exception, which the manual does not have.
- **Same mistake, by reading.** A restore from a repository takes the same path, also after the alias was moved to a reindexed copy.
- **Fix.** `RestoredIndices.joinAlias` flags the member that keeps the writes before the restored one joins, which then gets `false`. `RestoresTest.undeleteLeavesTheWritesWithTheMemberThatHasReplacedIt` has both flags.
- **Test.** `system-tests/cases/snapshots/retest_2_restore_takes_writes_from_replacement.py`
