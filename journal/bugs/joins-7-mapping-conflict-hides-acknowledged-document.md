# joins-7: a document that the new leader's mapping refuses is missing from complete reads

Status: fixed

- **Found by** a model's review of the caveats in the manual, which documented it. Kind: wrong answer.
- **How it shows.** Two leaders map a new field with different types, which dynamic mapping does unasked. The merge moves the former leader's documents to `convoy-conflicts`.
  A get of one answers 404, and a search with its token gets 200 without it.
- **Cause.** A join validated the holder's source like a client's write.
- **Fix.** A join stores the document, and leaves each value unindexed that the mapping refuses: a malformed value, an object for a field or the reverse, and an unknown field
  under `strict`. The log could already express that for `ignore_malformed` and `dynamic: false`, so every release reads it. The conflict entry stays, as the report.
- **Trap.** The writer remembers the layouts that it has parsed, and skips the structure's check for them. Such a document's layout must not become one.
- **Cost.** A query on the refused field does not find the document, and an update gets 400 until it replaces that value.
- **Still only in the conflict stream.** An event whose `@timestamp` the leader cannot parse has no place in a generation's time ranges. A document that would
  exceed the mapping's limits or the shard's document count is not stored either. The simulator models only this outcome.
- **Rejected.** A second field of the holder's type would change the mapping that users query. A recovered index would take the document from its name and id.
- **Test.** `MappingViolationTest`
- **Script.** `system-tests/cases/merge/joins_7_mapping_conflict_hides_document.py`
