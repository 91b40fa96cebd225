# residual-29: a replay duplicates an event whose `@timestamp` was updated under an earlier release

Status: fixed

- **Found by** a model's reading of [journal-30](journal-30-updated-timestamp.md), and shown on real processes. Kind: wrong answer.
- **How it showed.** Commit 034bf420 accepts an update of an event's `@timestamp`. After the upgrade, the original create was replayed outside the retry
  window, and got 201.
- **Cause.** There a create conflicts by id and timestamp, and the original timestamp is not stored. The stored event is the same whether the update changed its
  timestamp or another field, so the create may be a replay or a new event that reuses the id.
- **Wrong guess.** That no fix was possible, because 201 duplicates the replay and 409 loses the new event. A third answer is wrong for neither.
- **Fix.** `WriteAdmission.checkId` answers 400 if a generation from before feature level 3 has the id at a version above 1, with another timestamp.
- **Cost.** A new event with such an id is refused too, until retention deletes that generation. The error asks for another id.
- **Fixed later.** An original version that was compacted: [residual-41](residual-41-replay-of-compacted-timestamp.md).
- **Rejected.** Reading the original version from the log: a compaction would then change the answer.
- **Test.** `WriteAdmissionTest`
- **Script.** `system-tests/cases/merge/residual_29_replay_of_updated_timestamp.py`
