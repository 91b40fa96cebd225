# retention-2: a promotion or a merge applies a policy whose author never meant this data

Status: fixed

- **Found by** the simulator, once it changed policies and templates. About 4% of its catalog seeds failed after the fix of catalog-13.
- **How it showed.** A retention became shorter, in these ways:
  - At its promotion, a follower's local template or policy took over streams and indices that it had followed.
  - A user gave a shared index a policy, and another leader created a shorter one of that name.
  - An index named a missing policy, and another leader created one of that name, or deleted one and created it again.
  - Two leaders each created a template of one name, for different streams.
  - The other cluster's marks covered an index that it had skipped, so it seemed to know it.
  - The protected index was hidden on one leader and visible on the next.
- **Cause.** The first rule asked only whether the other cluster knew the stream or index, and only in merges.
- **Fix.** `MergedRetention` asks whether the other cluster had it under that policy, and also runs at a promotion. A policy keeps the
  origin of its creation in `CatalogChange.entry_origin`, so two of one name stay apart after the marks have been merged.
- **Same mistake.** A user who names a missing policy for an index gets whichever one is later given that name, as documented.
- **Rejected.** Keeping the longer of any two concurrent versions for all indices would undo the `PUT` by which an operator resumes
  retention, and any shortening during an outage.
- **Cost.** After concurrent changes, some data is kept longer than the later policy says, until a user names that policy for it.
- **Test.** `RetentionGuardTest`, and `CatalogSimulationTest`.

## The simulator's check

`RetentionChecker` records what each user's cluster held, and reads no origins. It took several attempts to state what a user asks for,
and its first versions reported these wrongly: a policy that a user creates for indices that already name it, a shortening followed
by a smaller extension in one step, a later version of a shared policy, and a template that a user changes while holding the
generation. The last left a limit, which [residual-10](residual-10-generation-keeps-replaced-policy.md) has closed.

The check also found two more cases, which are fixed. A generation of a replaced template stayed short if the newer template lost the
merge to a third change. And the first step of a report lacked the unchanged policy that a changed setting names.

## What `RetentionChecker` missed

A model that did not write the checker read it, and found four cases that it accepted. It now rejects them:

| It accepted | Now |
|---|---|
| Any retention that was ever requested, so a merge could undo a user's extension | A request ends when a user who holds it replaces it |
| Any retention of an index that once named a missing policy | Only the versions of a policy of that name |
| Every index of a cluster in which any template had changed | Only the generations whose successors get that template. A follower's local template does not count as a replacement of a shared one |
| Every generation of a stream whose rollover is refused | It uses the rollover of a recovery, which no invalid template prevents |
