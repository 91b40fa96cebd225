# promise-10: a tail's noop voids a later put of the same version with `external_gte`

Status: fixed

- **Found by** a model that searched all short histories of one id. Kind: lost data.
- **How it showed.** The tail had version 4 and a noop update. The successor put another source as version 4, and the merge dropped it without a conflict entry.
- **Cause.** That of [promise-6](promise-6-noop-update-voids-next-version.md).
- **Fix.** A noop is a kind of its own in the [operation set](../operation-sets.md), and is no change.
- **Tests.** `VersionedMergeTest.noopRefusesNeitherTheNextVersionNorARepetition`, and `system-tests/cases/merge/promise_10_noop_voids_repeated_version.py`
