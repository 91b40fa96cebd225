# residual-41: a replay duplicates an event whose `@timestamp` was updated and compacted before 0.3.0

Status: fixed

- **Found by** the reading of the fix of [residual-29](residual-29-replay-of-updated-timestamp.md), and then shown on real processes. Kind: wrong answer.
- **Promise.** A replayed create is stored once while its event is retained.
- **Cause.** Outside the retry window, a create is checked only against the generations whose time ranges contain its timestamp. If 0.2.0 compacted the original version before it computed those, nothing stores that timestamp.
- **Fix.** Every create with an id checks every generation from before feature level 3, whatever its ranges. The replay then gets the 400 of residual-29.
- **Cost.** One lookup per such generation for each create with an id, until retention has deleted them. They do not stay frozen meanwhile. Events without ids, and clusters
  whose generations are all from 0.3.0 or later, pay nothing. Not measured.
- **Rejected.** Checking only the generations that hold an updated event needs a survey of each and a field in the catalog, for data that no current release writes.
- **Test.** `CoordinatorStateTest.generationWhoseTimestampsCouldBeUpdatedIsCheckedOutsideItsRanges`
- **Script.** `system-tests/cases/merge/residual_41_replay_of_compacted_timestamp.py`
