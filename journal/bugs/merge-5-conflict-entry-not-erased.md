# merge-5: the source of a deleted event stays in `convoy-conflicts`

Status: fixed

- **Found by** a model tester of merges.
- **How it showed.** Two copies of an event had one `@timestamp` and different sources, and were over nine rollovers apart. The merge
  recorded the earlier one. 40 s after the event was deleted, the entry still had its source.
- **Cause.** `ConflictErasure` checked only the retry window, but duplicates also match by timestamp in any generation.
- **Fix.** For an entry whose document was removed as a duplicate, it also reads the later generations and those that may hold the
  timestamp. A delete with that timestamp erases the entry, and so does the absence of any surviving copy on a complete leader.
- **Same mistake.** The second rule covers the deletion of the survivor's backing index, and a survivor with another timestamp whose retry
  window has shrunk since.
- **Cost.** Each poll asks more shards for their ends, and keeps the last records of each, without sources.
- **Tests.** The two tests `DuplicateRemovalTest.entryOfARemovedCopyIsErased...`.
