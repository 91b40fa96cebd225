# identity-4: a followed index disappears when the leader merges it into one that the follower's patterns skip

Status: fixed

- **Found by** the simulator, with seed 90001125 of `--local`. It was not run on real processes. Kind: wrong answer.
- **Trigger.** A follower's patterns no longer match an index that it follows. After a failover, the leader merges that index into another one of its name.
- **How it showed.** The follower hid its index and skipped the target, so the name got 404 there. Once promoted, it made the hidden index visible beside the target, which then had the same documents and lacked its own versions of them.
- **Cause.** `CatalogMirror` selected the target by the patterns alone, although a pattern's change does not end the following of an existing index.
- **Fix.** A follower follows the target of every index that it follows.
- **Cost.** It copies the target's documents too.
- **Test.** `SeparateIndicesTest.followerWhosePatternNoLongerMatchesFollowsTheTargetOfItsIndex`
