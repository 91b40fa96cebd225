# identity-10: a repeated tombstone keeps a member's catalog from being merged

Status: fixed

- **Found by** the simulator, with seed 96000354 of `--local`. It was not run on real processes. Kind: stall.
- **Trigger.** A member has deleted an index and created another of that name. The leader has a later tombstone of the name, which spares earlier epochs, and an index of that name that a later write keeps.
- **How it showed.** The member was never adopted, and the index got a pending deletion, which refuses writes, about once a second.
- **Cause.** `ChangeMerger` applied a spared tombstone until the member's marks were merged. That is the last step of an adoption, which waits for the pending deletion and then starts again.
- **Fix.** It skips a tombstone that the leader has already retained (`ReplacedTombstones.isRetained`). No cost.
- **Test.** `TombstoneScopeTest.repeatedMergeDoesNotRestartAVoidedDeletionOfAnEarlierEpoch`
