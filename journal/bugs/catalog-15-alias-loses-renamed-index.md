# catalog-15: an index that is adopted under a new name loses its aliases to the other index

Status: fixed

- **Found by** a model tester of the catalog across regions.
- **How it showed.** During a partition home created `orders` with two shards and the alias `view`, and the promoted east created
  `orders` with one. After the merge `view` named only east's index.
- **Cause.** Changes of aliases are keyed by the target's name, and `ChangeMerger` applied them to whatever had that name.
- **Fix.** `ChangeMerger.resolveAliasTarget` finds the member's index by UUID and applies the change under its name here. While the
  name belongs to an index that the member did not know, the change waits for the adoption.
- **Same mistake.** Fixed: an alias whose name the leader had for an index was dropped. That also hit the common swap of an index for
  an alias of its name, because the merged deletion is still pending then. The alias is now stored, and hidden while the index exists.
- **Failed attempt.** The first fix also passed the leader's own aliases, which a joiner had mirrored, to the joiner's renamed index.
  The simulator found that. An offered index is now never the target of a mirrored change.
- **Rejected.** Removing the wrong member afterwards cannot tell whether the leader had added it too.
- **Cost.** Such a change takes effect with the member's whole catalog, a little after the write lease.
- **Test.** `MergedTargetsTest.aliasFollowsItsIndexIntoAMergeOrToANewName` and `aliasThatReplacedAnIndexSurvivesTheMerge`.
