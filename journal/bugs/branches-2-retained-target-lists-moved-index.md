# branches-2: a promotion fails on a retained index whose hidden index has moved

Status: fixed

- **Found by** the simulator of catalogs.
- **How it showed.** A promotion threw `NullPointerException` in `IndexMerges.restartMerges`, and so never took effect.
- **Cause.** A follower retained a merge's target that its leader lacked, while mirroring made the hidden index visible or moved it to another target.
  The retained entry still listed it in `merged_uuids`. Deleting the target would have deleted that index too.
- **Fix.** `CatalogMirror` removes an index from its former target when it moves or deletes it. catalog-8 removes the usual reason to retain a target.
- **Cost.** None.
- **Test.** `LocalIndexTest.retainedTargetForgetsAHiddenIndexThatTheLeaderListsAsVisible`.
