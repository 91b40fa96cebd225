# merge-1: duplicate removal deletes a distinct event that reused an id outside the retry window

Status: fixed

- **Found by** a model tester of merges.
- **How it showed.** After ten rollovers home was cut off, shrank the retry window and gave 201 to an id of the first generation with
  another `@timestamp`. The merge removed the first event.
- **Cause.** `IndexAdoption.mergeSharedIndices` did not merge `retry_window`, so `EventCopy.supersedes` used the new leader's older,
  larger one.
- **Fix.** `Generations.mergeWindow` removes the generations that the member knows and has removed. `RetryWindowInfo.adopted_uuids`
  keeps those that an adoption added after the member's copy was made. A follower can also hold the second event without the smaller
  window, so two events of one branch are never duplicates by id alone.
- **Same mistake.** `ConflictErasure` and `DuplicateRemoval` read the merged window. One case remains: the leader restarted as a whole
  between the two events, the second reached a follower without the catalog change, and the removal runs before that leader reports.
  The first event is then in the conflict stream.
- **Rejected.** Recording the removed generations would not work for a member of the last release. Making every removal wait for all
  reports would let one dark region keep duplicates.
- **Cost.** A new field. Windows that the last release widened lack it, and can shrink; a retry with an equal `@timestamp` is still
  found.
- **Test.** The two tests of retry windows in `MergedTargetsTest`, and
  `DuplicateRemovalTest.windowMakesNoDuplicatesOfTwoEventsThatOneLeaderStored`.
