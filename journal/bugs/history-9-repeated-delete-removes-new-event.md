# history-9: a delete in one generation removes a different event of that id in the tail of another

Status: open

- **Found by** a model tester of replication and failover.
- **Kind.** Lost data. Trigger: a region failover.
- **Promise.** A merged document is as if both clusters' operations ran in origin order, and an acknowledged write survives.
- **How it shows.** The cut-off leader deletes an event from a rolled-over generation, and stores a new event with the same id and
  another `@timestamp` in the write index. The new leader still shows the first event, and a client deletes it there too. In origin
  order that delete finds nothing. After the merge the second event is gone, without a conflict entry.
- **Cause.** `DocumentOrigins.applyDelete` dates the tombstone's event with the delete's origin, and `RecordJoin` keeps the later of
  the two. `EventCopy.supersedes` then matches by id alone inside the retry window, although the deleted event was created before the
  one that it removes. docs/tail-recovery.md describes this rule, and also says that a delete that found nothing counts only in its own
  generation.
- **Suggested fix, untested.** Let a tombstone supersede a copy with another `@timestamp` only if the deleted event's create is later
  than that copy. Within the window, the generation order shows that: a create in a later generation of the same leader has passed the
  check of the earlier one.
- **Same mistake.** By reading: an update of the first event on the new leader also removes the second, which then goes to the conflict
  stream. `_delete_by_query?allow_incomplete=true` sends such deletes.
- **Script.** `system-tests/cases/replication/history_9_repeated_delete_removes_new_event.py`
