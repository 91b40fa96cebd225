# alias-3: a poll from before a member had the group can count towards the majority

Status: fixed

- **Found by** a model, by reading its fix of [alias-2](alias-2-member-without-group-counts-as-holder.md). A model tester reproduced it on real processes with a relay that delays one connection. Kind: a lost change of an alias or an index setting.
- **Sequence.** A member that skips an index sends a poll, and then gets the group. Its answer to a failover request travels on the leader's connection and overtakes that poll, which therefore counts.
  A change of the skipped index is acknowledged on that count, and the leader is lost for good before another member has the change.
- **Fix.** A poll says whether its sender lacked the group. Such a poll counts neither for an acknowledgement nor for the freshness that the leader vouches for. From level 5, the member also keeps the change ([known-22](known-22-skipped-index-loses-its-changes.md)).
- **Not covered.** A member of 0.4.0 never sets that field, and is judged as before.
- **Tests.** `CatalogMergeTest.pollFromBeforeTheGroupDoesNotCountAlthoughItArrivesLater`, and `system-tests/cases/catalog/alias_3_overtaken_poll_counts_as_holder.py`
