# undelete-7: a restore drops `is_write_index`

Status: fixed

- **Found by** the author of snapshots, as a known gap. Kind: wrong result. It needs no fault.
- **How it showed.** After a restore of an alias with two members, writes to it got 400. A member that had `false` and was restored alone took writes.
- **Cause.** A snapshot stored only the names of an index's aliases.
- **Fix.** It stores the flags too. If another member has `true` by then, the restored one gets `false`.
- **Rejected.** Failing that restore would delay a recovery for a detail, and moving the flag would redirect live writes into old data.
- **Test.** `RestoresTest.restoreKeepsTheWriteFlagUnlessAnotherMemberHasTakenIt`
