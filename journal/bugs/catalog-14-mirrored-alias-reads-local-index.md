# catalog-14: a mirrored alias reads the follower's unrelated local index

Status: fixed

- **Found by** a model tester of the catalog across regions.
- **How it showed.** Home's alias named `ev-1` and `stock`. East followed only `ev-*` and had its own `stock`. A fresh read of the
  alias on east lacked 9 of 14 documents and had 3 local ones.
- **Cause.** `TargetResolver` resolved an alias's targets by name alone.
- **Fix.** `Aliases.hasTarget` counts a local stream or index as a missing target of a mirrored alias.
- **Same mistake.** Fixed: `AliasEndpoints` listed the alias on the local index; a wildcard read both an index and the alias that it
  hides; and a promotion made the local index a real member. The promotion now removes that member, and the adoption of the real target
  adds it again.
- **Cost.** After `unfollow` of a target, a mirrored alias answers 404 on that follower, since the index lacks the leader's writes.
- **Test.** `TargetResolverTest`, and `MergedTargetsTest.mirroredAliasDoesNotPassToALocalIndexAtThePromotion`.
