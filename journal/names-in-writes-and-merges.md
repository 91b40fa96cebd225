# Names in writes and merges

[Write aliases](write-aliases.md) made a name's meaning decide where a document is stored. Model testers then found a dozen ways in which a follower, a lagging node or a merge
gave it another meaning than the leader had acknowledged. They have four causes, and each got one rule.

## Only a name's owner interprets it, once per request

Requirements, privileges, the member and the automatic creation were decided in four places, on different states and in different clusters. `WriteTarget` now decides all of them, and a forwarded
item carries what the leader needs for that. A final refusal or a local creation that rests on something absent first confirms the catalog.

| Rejected | Why |
|---|---|
| A follower forwards an unmet requirement | A leader of 0.4.0 would ignore it and create the index. The follower waits for the leader's catalog instead, and answers 503 if the requirement is still unmet |
| Later parts name the alias and its member | A follower's local alias would reach an old leader as an unknown name |

The new fields need no feature level: a node that ignores them acts as it did.

## A request's alias changes merge together

The first step of a report has changes but no indices. An alias with a change that needs an index is *pending*: it keeps its members, and its writes wait.

| Rejected | Why |
|---|---|
| Store the member at once, as a name without an index | The successor can create another index of that name, and reads of the alias would get 404 |
| Adopt the members in the first step | The write lease would wait for adoptions, which can wait for deletions |
| Defer every alias of the report | An unrelated acknowledged change would not be in force at the write lease |

## A merge keeps an alias writable

If the merged alias equals neither side's, the later of the two write indices gets the flag. The origins are compared on the side that made each choice: in the merged catalog, the
`false` and the `true` of one request tie. If only one side had a write index, an explicit `false` is kept.

| Rejected | Why |
|---|---|
| A change key per alias for its write index | It is a new format, so it would not help below feature level 5 or for changes that 0.4.0 recorded. Both sides' choices can be derived |
| A stored hint in place of the flag | `GET /_alias` would not explain where writes go, and nodes of 0.4.0 would answer 400 |

If each side removes the other's only member, the alias disappears, as it would after the two requests in either order.

## On a leader, a name has one meaning

If a merge makes an alias collide with a stream or an index, the alias keeps the name and the other becomes its member under a recovered name.

| Rejected | Why |
|---|---|
| A majority for every creation that joins an alias | A further member without the writes changes no name's meaning, and daily indices would not be created on an isolated leader |
| The index stays under the name, and reads add the alias's members | Gets, deletions and settings would each need a rule for a name with two meanings |
| Adding an index that outlived its deletion | The usual reason for that deletion is a copy into the alias's member, so each document would be read twice |
| Renaming an index that already hides an alias | Its gets would break at the upgrade |

Where a name still lacks documents that were written to it, its reads are [incomplete](bugs/known-20-complete-read-lacks-recovered-index.md).

Ids and versions stay per member, as after any swap. A delete through the alias therefore misses a document of the recovered member. Only a join by id would end that, and it needs equal routing.

## Simulation

`bin/simulate --names` runs three catalogs without a group. Users swap, remove and replace three names, and bulks reach them through the real `TargetResolution`, `BulkWrite` and `ForwardedWrite`, between any two
steps of a merge. The checker knows only the users' requests. The rules had passed their unit tests and scripts, and its first runs still showed these errors in them:

| Error | Correction |
|---|---|
| A follower reports a local stream without its generations, which failed the merge of an alias of that name | Such a stream does not count |
| Writes went on to the leader's own index under a pending alias | They wait too |
| The later choice lost if the merged members equalled one side's | Two choices are always compared |
| A recovered member's new origin outranked a user's choice that arrived later | It gets the least origin |
| A later leader deleted a member without knowing that it had become the write index | Every write index that a merged deletion removes is replaced |
| A name counted as whole if its index was created after the other's rename, which a leader that lacks the rename can do | Only a deletion ends a split |
| A pending alias that the tail had removed kept its name from the tail's index | The changes are applied before the adoption too. If the removal itself needs the adoption, the index gets its name back afterwards |

60,000 seeds now pass. `NameMutationTest` reverts twelve rules, and each fails. Two of those mutants survived 5,000 seeds until the workload also removed whole aliases and chose existing members more often.

It has no group, keys, lagging nodes or lost clusters. The privileges, the barriers and the majority of a creation therefore have unit tests and scripts, but no mutant. Those of `SkippedChanges` are in `CatalogMutationTest`.
The checker of the full simulation now exempts [known-22](bugs/known-22-skipped-index-loses-its-changes.md) only below feature level 5.
