# alias-3: a poll from before a member had the group can count towards the majority

Status: suspected

- **Found by** a model, by reading its fix of [alias-2](alias-2-member-without-group-counts-as-holder.md). It was not reproduced. Kind: a lost change of an alias or an index setting.
- **Sequence.** A member that skips an index sends a poll, and then gets the group. Its first failover message with the group overtakes that poll, which therefore counts.
  A change of the skipped index is acknowledged on that count, and the leader is lost for good before another member has the change.
- **A fix** needs a field in `CatalogRequest` that says whether the reader had the group.
- **Test.** None.
