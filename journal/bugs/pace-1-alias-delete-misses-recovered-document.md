# pace-1: through an alias of a split name, a delete or an update of an acknowledged document gets 404

Status: fixed

- **Found by** a model tester of the latest fixes, on real processes. Kind: wrong answer, and deleted data stays. Trigger: the failover of [split-1](split-1-delete-misses-recovered-document.md), with writes through an alias.
- **How it showed.** Both leaders had created `orders` with the alias `current`. After the merge, an update and a delete of `current/_doc/first` got 404, while a complete search of `current` returned the document.
- **Cause.** `SplitNames.listOmittedTargets` applied the split of a name only if the client had used that name, and knew a recovered index only as a member of the alias with its original name.
- **Fix.** The split of an index applies however a write reaches it. A write through an alias also checks the alias's recovered members and, if its write index is the recovered one, the member that has the original name.
- **Same mistake.** A `_mget` counted as complete if any of its items named the other part. It is now judged for each id, so it is complete only if it reads that id from both parts.
- **Checked and correct.** A get through an alias of one part is incomplete, and one through an alias of both gets 400. `_delete_by_query` gets 503 unless its target has both parts. Aliases have no filters, and there is no `_update_by_query`.
- **Rejected.** *Checking every member of an alias.* A delete applies to the write index alone, also after a rollover without any failover, and must then not fail.
- **Cost.** That of split-1, for more writes. A forwarded item does not name its alias, so a write through one alias of an index also checks the recovered members of its other aliases.
- **Tests.** `SplitNamesTest`, and `system-tests/cases/catalog/pace_1_alias_delete_misses_recovered_document.py`
