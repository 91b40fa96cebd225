# trace-8: during a merge, a read with the token of an event's deletion shows the event

Status: open

- **Found by** a model tester of client histories. Kind: wrong answer, until the merge ends. Trigger: a region failover, a replay and a delete. 034bf420 has it too.
- **Promise.** `min_checkpoint` checks its own write, whatever `incomplete` says (failover.md). A delete that finds one of an event's copies deletes the
  event (tail-recovery.md). That page admits two visible copies, but not a visible deleted event.
- **How it shows.** The new leader stores the replay of an event that is in the tail, and deletes it. When the former leader returned, 27 of 381 and 99 of
  465 searches with the delete's token had the event.
- **Cause.** The import makes the first copy visible before `DuplicateRemoval` applies the delete to it. `RemovalWatch` holds a read back only for
  `MinCheckpoint.listMergedStreams`, which omits a token of the current branch.
- **Suggested fix, untested.** Let a token wait for a pending removal in its stream, whatever its branch. That delays the tokens of creates too.
- **Script.** `system-tests/cases/merge/trace_8_token_of_delete_shows_event.py`
