# events-2: a retried event stays lost if no member can undo the removal of its earlier copy

Status: open

**This is a limit of the design.** An old removal is the same record whether its remaining copy was deleted or lost, and a compacted one has no source. The simulator exempts only the compacted case.

- **Kind.** Lost data. Found by the model that fixed [events-1](events-1-compacted-removal-is-not-undone.md), by reading.
- **Conditions.** Every region that holds the later copy is lost or restored. The removal was logged below feature level 3, or it is compacted and every member has applied it.
- **How it shows.** The steps of journal-1 run under 034bf420 until the two restores, and the regions then start upgraded. No region has the event, although home's backup holds it.
- **Cause.** An old removal does not name the remaining copy.
- **Why an old removal has no general fix.** Take a stream from which retention or a user has deleted a generation. In one history the remaining copy was in that
  generation, and the event must stay deleted. In another it was in a generation that the restores emptied, and the event must return. The removal is the same
  record in both, and neither generation has left a record of the id.
- **Why a compacted removal has none.** No disk holds the event's source. That is the stated limit for a write whose disks are all lost.
- **In the simulator.** Seed 60400255 fails at c3977071 with `DOCUMENTS_ARE_SEQUENTIAL`. Home lost the later copy in a restore, and compacted the removal. West and east were restored to before
  both copies. The leader finds the orphaned removal, but no source.
- **Failed attempt.** `DuplicateRemoval` looked an old removal's id up in every generation, and undid it from the shard's own history if no other generation had a record and the stream had at least
  as many indices as its generation number. The script then passed, in one run, so no holder has to send the source. It was not kept, because by reading that count proves nothing after a failover: two
  leaders give out the same number, so the stream can lose the remaining copy's generation and still pass, and a deleted event would return. It also ran below feature level 3, and was not simulated.
- **Not tried.** A stricter test: every generation number is present, the stream has no tombstone, and all its generations have one policy. A policy that was changed after an expiry would still defeat it,
  because 034bf420 records no expiry.
- **How to avoid it.** Take new backups once the feature level is 3 and every follower has caught up.
- **Script.** `system-tests/cases/journal/events_2_old_removal_is_not_undone.py`
