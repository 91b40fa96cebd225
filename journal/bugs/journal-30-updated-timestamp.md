# journal-30: a replay duplicates an event whose `@timestamp` was updated

Status: fixed

- **Found by** a model that read the exceptions in the manual and reproduced this one.
- **How it showed.** An update moved an event's `@timestamp` by a day. After 11 rollovers the replayed create got 201.
- **Cause.** Outside the retry window a create conflicts by id and timestamp, and only the live document's timestamp is known.
- **Fix.** `PrimaryWriter` answers 400 to an update or a conditional replacement in a backing index that changes the millisecond.
- **Same mistake.** A replay also revives a deleted event. That stays, since a create after a delete must succeed.
- **Rejected.** Storing the original timestamp needs a new field in records and sealed rows. Letting an updated event conflict by id
  alone would answer 409, which means "stored", to a new event that reuses the id.
- **Cost.** Correcting a timestamp takes a delete and a create. Events that an earlier release changed can still be duplicated, since
  their original timestamp is gone. `ReplayTest` expected such an update to succeed, and now expects 400 and a 409 for the replay.
- **Test.** `StoredEventTest`.
