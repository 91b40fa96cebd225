# known-16: a voided put takes the write before it along

Status: fixed

- **Found by** a model that read the manual's caveats; another showed it on real processes. Kind: lost data.
- **How it showed.** The tail had version 10. The successor acknowledged a put without a version, and then version 5. The merge left version 10, and the put was in no index and no conflict entry.
- **Cause.** A record kept nothing of what its last put had replaced. The simulator exempted the case.
- **Fix.** The [operation set](../operation-sets.md) keeps values that a write with an external version has replaced, and a refusal restores them. Their compaction waits while the index is `incomplete`.
- **Cost.** Such a shard is not compacted while a region is down. After `accept_loss` it is, and a tail that arrives later cannot restore those values.
- **Tests.** `VersionedMergeTest.replacedValuesOfATailAreGarbageAndRestorable`, `CompactionPlannerTest`, and `system-tests/cases/merge/known_16_voided_put_drops_unversioned_write.py`
