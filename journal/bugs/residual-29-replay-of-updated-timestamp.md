# residual-29: a replay duplicates an event whose `@timestamp` was updated under an earlier release

Status: open

- **Found by** a model's reading of [journal-30](journal-30-updated-timestamp.md), and shown on real processes. Kind: wrong answer.
- **How it shows.** Commit 034bf420 accepts an update of an event's `@timestamp`. After the upgrade, the original create is replayed outside the retry
  window, and gets 201.
- **Cause.** There a create conflicts by id and timestamp, and the original timestamp is not stored.
- **Why no fix is possible.** Compaction erases the replaced version, as it must. The stored event is then the same whether the update changed its timestamp or another
  field. In the first case the create is a replay. In the second it is a new event that reuses the id, for which a 409 would mean lost data. No rule is right for both,
  and a duplicate is the lesser fault. New updates of the timestamp are refused, so the case ends when retention deletes those generations.
- **Script.** `system-tests/cases/merge/residual_29_replay_of_updated_timestamp.py`
- **Review.** A model reviewer agrees for compacted generations, by reading. Until the compaction, at most `erasure_delay` after the update, the original version is
  still in the log, and a cluster without a store keeps it. A check could use it there, but a compaction would then change the answer to a create, and the
  duplicate would only be delayed. That was not attempted.
