# trace-8: during a merge, a read with the token of an event's deletion shows the event

Status: fixed

- **Found by** a model tester of client histories. Kind: wrong answer, until the merge ends. Trigger: a region failover, a replay and a delete. 034bf420 has it too.
- **Promise.** `min_checkpoint` checks its own write, whatever `incomplete` says (failover.md). A delete that finds one of an event's copies deletes the
  event (tail-recovery.md). That page admits two visible copies, but not a visible deleted event.
- **How it shows.** The new leader stores the replay of an event that is in the tail, and deletes it. When the former leader returned, 27 of 381 and 99 of
  465 searches with the delete's token had the event.
- **Cause.** The import makes the first copy visible before `DuplicateRemoval` applies the delete to it. `RemovalWatch` holds a read back only for
  `MinCheckpoint.listMergedStreams`, which omits a token of the current branch.
- **Fix.** A delete in a stream that can still get a tail returns a token of version 3, which is read like that of a former leader's event. The catalog now shows the removal as
  pending from the start of the import, not from its end.
- **Rejected.** Letting every token wait would delay those of creates, and would need a current catalog after each read.
- **Cost.** A new token version, from feature level 3. A read with such a token needs the leader, as with `max_staleness=0`, and a catalog from after its snapshots. If a holder
  disappears during its import, these reads and those with a former leader's token get 503 in that stream until it returns or its loss is accepted. Other tokens are unaffected.
- **Tests.** `TailSourcesTest.tokenOfAnUnmergedDeleteWaitsFromTheImportToTheRemoval`, and `system-tests/cases/merge/trace_8_token_of_delete_shows_event.py`
