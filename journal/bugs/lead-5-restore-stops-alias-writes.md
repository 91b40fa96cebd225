# lead-5: a restore into an alias with one member stops its writes

Status: fixed

- **Found by** a model tester, from a lead of an earlier review. Kind: valid writes get 400. It needs no fault.
- **Cause.** An only member takes writes without a flag, and the restore of one of its deleted generations added a second member.
- **Fix.** `Aliases.addRestoredTarget` gives the former only member `is_write_index: true`, unless the restored one brings that flag. That was too broad; see [archive-5](archive-5-restore-moves-write-index.md).
- **Test.** `RestoresTest.restoredGenerationLeavesTheWritesOfAnAliasWithItsOnlyMember`
- **Script.** `system-tests/cases/snapshots/lead_5_undelete_stops_alias_writes.py`
