# public-1: a `SUCCESS` snapshot lacks indices that a search of its pattern reads

Status: fixed

- **Found by** two model testers, one of them from public bug reports of other products. Also reported as lead-10. Kind: lost data. It needs no fault.
- **How it showed.** A snapshot of `shop-*` lacked the members of the alias `shop-orders`, and one of `.ds-ev-*` was empty. Both were `SUCCESS`.
- **Cause.** `StoredSnapshot.selectIndices` was a second resolver, which knew only the names of streams and plain indices.
- **Fix.** It is gone. `IndexSelection` calls `TargetResolver`, as a search does, so a snapshot can hold some generations of a stream.
- **Cost.** An exclusion that matches an alias now removes its members, as in a search. While a node of 0.4.0 copies a snapshot, the old rule applies.
- **Not repaired.** Earlier snapshots stay as they are. Their `indices` show what they hold.
- **Scripts.** `system-tests/cases/snapshots/public_1_snapshot_pattern_omits_alias_members.py`, `system-tests/cases/snapshots/public_1_backing_index_pattern_gives_empty_snapshot.py`
