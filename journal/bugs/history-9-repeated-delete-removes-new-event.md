# history-9: a delete in one generation removes a different event of that id in the tail of another

Status: fixed

- **Found by** a model tester of replication and failover.
- **How it showed.** The cut-off leader deleted an event from a rolled-over generation, and stored a new event with the same id and
  another `@timestamp` in the write index. A client deleted the first event on the new leader too. After the merge the second event was
  gone, without a conflict entry.
- **Cause.** A tombstone is dated with its latest delete, and `EventCopy.supersedes` matched by id alone inside the retry window, although
  the deleted event was created before the one that it removed.
- **Fix.** That of history-8: a delete does not affect a later generation. That also covers a second event with the same `@timestamp`.
- **Same mistake.** An update of the first event removed the second too. A live document of an earlier generation now supersedes only a copy
  with its `@timestamp`, which then goes to the conflict stream. `_delete_by_query` sends ordinary deletes.
- **Cost.** A retry with another `@timestamp` stays beside its first attempt if a still later leader updated that one before the merge.
- **Tests.** `DuplicateRemovalTest.deleteInAnEarlierGenerationLeavesTheEventOfALaterOne` and
  `updateInAnEarlierGenerationLeavesAnotherEventOfItsId`.
