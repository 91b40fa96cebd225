# identity-15: a hidden index that a follower revives without its target later takes that target's name

Status: fixed

- **Found by** the simulator, with seed 125002308 of `--local` at 8bd89784. It was not run on real processes. Kind: wrong answer.
- **Trigger.** A leader deletes a merged index, and a later leader's write voids that. The former leader has a local index of that name by then, so it skips the target. It deletes the local one and is promoted.
- **How it showed.** The name held only the hidden index's old documents. The index with all later writes got a recovered name.
- **Cause.** `CatalogMirror` follows a new hidden index only with its target, but revived a retained one alone. A promotion makes such an index visible.
- **Fix.** It is removed with its target's copies. No cost.
- **Wrong guess.** The checker reported a write that outlived its deletion, and that deletion was rightly voided. An exemption made the seed pass, and was dropped because it hid the wrong name.
- **Test.** `RetainedDeletionsTest.hiddenIndexIsNotRevivedWithoutItsTarget`
