# public-7: a restore ignores the names of backing indices

Status: fixed

- **Found by** a model tester, from public bug reports of other products. Also reported as public-8. Kind: wrong answer. It needs no fault.
- **How it showed.** `ev-orders,-.ds-ev-orders-000001` restored both generations, and the name of one generation got 404 although the manual offered it.
- **Cause.** That of [public-1](public-1-snapshot-pattern-omits-indices.md), in `RestoreOptions.selectTargets`.
- **Fix.** `IndexSelection` builds a catalog of the snapshot's names and aliases, and resolves `indices` in it as a search does. The selected generations become one stream.
  An undelete of a part of a stream gets 400, because its command names only the snapshot.
- **Test.** `RestoreOptionsTest.indicesSelectWhatASearchWouldHaveRead`
- **Scripts.** `system-tests/cases/snapshots/public_7_restore_ignores_excluded_generation.py`, `system-tests/cases/snapshots/public_7_backing_index_not_restored_from_repository.py`
