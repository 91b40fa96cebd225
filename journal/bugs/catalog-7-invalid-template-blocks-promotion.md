# catalog-7: one invalid template blocks every promotion

Status: fixed

- **Found by** a model tester of the catalog across regions.
- **How it showed.** Two successive leaders each added 600 fields to a different component of one template, and the merge kept both.
  After the leader was killed, no region led for 60 s: each promotion failed with "Limit of total fields [1000] has been exceeded".
  Followers refuse template changes, so no operator could repair it.
- **Cause.** `Streams.appendWriteIndex` threw inside `Leadership.promote`, which rolled back the whole `FailoverAgent.tick`. Mirroring
  and merging store templates that were checked only apart.
- **Fix.** `GenerationContent` falls back to the last generation's settings and mapping, with the template's policy if its components
  exist. The stream records why, and the health check `index_template` shows it. Only a user's rollover still fails, with the reason.
- **Same mistake.** Fixed: the rollovers of adoptions, merged deletions, tail recovery and policies; the creation of the conflict
  stream, which falls back to the built-in template; the template's aliases in `Aliases.addAdoptedTarget`;
  `LifecyclePolicies.checkUsers`, through which one broken template refused every policy; and the last resort of
  `IndexAdoption.computeMergedMapping`, which now keeps the leader's mapping (read, not tested). `ChangeMerger` restored a deleted
  component only in a step that merged some change, but the member's copy of an unchanged component arrives one step later, so it never
  returned. Not changed: `Allocator.placeShards` throws without any registered data node, and such a cluster cannot lead.
- **Rejected.** Refusing or undoing the second change in the merge would lose an acknowledged change, and mirroring can also break a
  local template.
- **Cost.** Until the template is corrected, new generations lack its other changes. `StreamInfo.template_problem` is a new field,
  which older nodes ignore.
- **Test.** `UnblockedTakeoverTest`.
