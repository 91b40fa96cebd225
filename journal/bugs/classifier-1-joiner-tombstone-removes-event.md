# classifier-1: a promoted joiner's earlier deletion removes the leader's event

Status: fixed

- **Found by** the simulator, with seed 70013340 at 0d6ab027. A model traced it with a debugger. It fails on 43a9ebe2 too, and was not run on real processes. Kind: lost data.
- **How it shows.** Before its join, east creates an event and deletes it. Home then creates the same event, and adopts east's generation. East is promoted while it still has
  its own log from before the join. Its tombstone removes home's acknowledged event as a duplicate.
- **Cause, by reading.** `EventCopy.takesPrecedence` compares branches before it tests for a joiner, and east's incarnation is the higher one. An import would have dropped the tombstone.
- **Fix.** A tombstone from before its generation entered the catalog removes no event of another generation (`EventCopy.wasDeletedOutsideCatalog`). That is one whose
  branch is below the generation's origin, or whose epoch the lineage has no record of. The leader adopts an offered generation in a branch above the member's local one.
- **Rejected.** Ignoring every tombstone up to the adoption's epoch passed the seed too. It also ignores the leader's own deletes in that epoch, so a late tail would bring a
  deleted event back, and it misses a joiner whose own epoch was higher.
- **Cost.** One more incarnation at such an adoption. A generation that gets another origin, by a rename or a second adoption, keeps a copy that arrives after that.
- **Tests.** `DuplicateRemovalTest`, `DeleteBoundaryTest`
