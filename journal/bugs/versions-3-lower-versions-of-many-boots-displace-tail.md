# versions-3: a tail's highest external version loses against lower ones of four branches

Status: fixed

- **Found by** the simulator, with seed 161003535 at b665f632, and then shown on real processes. Kind: lost data.
- **Trigger.** A former leader's tail has a put with an external version. Its successors acknowledge lower versions of that id in four or more branches, such as boots, before the merge.
- **How it showed.** The id had the source of version 2 under `_version` 10, so a redelivery of version 10 could not correct it either.
- **Cause.** An [operation set](../operation-sets.md) keeps the values of its last four versioned puts. The union applied that limit before the join had refused those four, and so dropped the values of the only put that stayed in effect.
- **Fix.** The join applies the limit after its refusals (`OperationSet.limitExternalValues`). No release has the limit.
- **Tests.** `VersionedMergeTest.highestVersionOfATailOutlastsLowerOnesOfManyBranches`, and `system-tests/cases/merge/versions_3_lower_versions_of_many_boots_displace_tail.py`
