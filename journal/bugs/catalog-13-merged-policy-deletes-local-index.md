# catalog-13: a former leader's policy replaces a promoted follower's local one and deletes its index

Status: fixed

- **Found by** a model tester of the catalog across regions.
- **How it showed.** East had a local index under its policy `retain` (365 d). During a partition home created its own `retain` (3 s),
  and east was promoted. The merge deleted 10 of 10 documents.
- **Cause.** Local resources enter the catalog with the least origin, so the former leader's change won, and only mirroring preserved a
  retention.
- **Fix.** Merges use `RetentionGuard` too. `MergedRetention` protects a stream or index that the other side's marks do not cover, if
  it was local or the other side had not seen its policy. `CatalogChange.entry_origin` tells which templates and policies were local.
- **Same mistake.** Fixed: the opposite direction, where the leader adopts the formerly local index; two leaders that each create a
  policy of one name; and a tombstone that deleted a local template or policy. A revocation still applies to a local key of that name,
  since a lost key is safer than a revived one.
- **Rejected.** A new origin for local resources would let them replace a change that a majority has acknowledged.
- **Cost.** A new field, which an older leader ignores. retention-2 widens this rule.
- **Test.** `RetentionGuardTest.mergedPolicyDoesNotShortenWhatWasLocal` and `mergedTombstoneSparesALocalPolicyOfThatName`.
