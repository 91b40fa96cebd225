# history-5: a create gets 409 for an event whose deletion is in the tail, and the merge leaves no event

Status: open

- **Found by** a model tester of replication and failover.
- **Kind.** Lost data. Trigger: a region failover.
- **Promise.** A create after a delete succeeds, and a 409 means that the event is stored.
- **How it shows.** The cut-off leader acknowledges the deletion of an event. The corrected event, with the same id, gets 409 from the
  new leader, so its producer is done. After the merge the stream has no event of that id, and `convoy-conflicts` has no entry.
- **Cause.** `WriteAdmission.checkIds` answers from a shard whose tail is outstanding. A 409 logs nothing, so the merge cannot know
  that a create followed the deletion.
- **Suggested fix, untested.** While the generation that holds the id has tail sources, do not answer 409. Either answer 503, which
  stalls replays until the merge or `accept_loss`, or store the create in the write index and let `DuplicateRemoval` keep the later
  copy; reads are `incomplete` meanwhile. With the second, the removal must also run if nothing is imported.
- **Same mistake.** By reading: `PrimaryWriter.checkPreconditions` gives the same 409 in a plain index, and a 409 to a condition or a
  404 to an update whose document is in the tail.
- **Script.** `system-tests/cases/replication/history_5_create_after_deleted_event_lost.py`
