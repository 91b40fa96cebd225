# known-6: a replayed create stores a deleted or expired event again, and a retry with another `@timestamp` can outlast a merge

Status: open

**This is a limit of the design.** A replay and a deliberate second create are the same request to the same state. [The options](../exactly-once-limits.md) are in the journal.

- **Found by** a model's review of the admitted limits. Kind: deleted data returns, and duplicates. No acknowledged write is lost.
- **Why a refusal is no fix.** A user corrects an event by a delete and a create with the same id and `@timestamp`, or sends a wrongly deleted one again, as OpenSearch allows. A 409 or a 400 makes shippers discard that event,
  and a 503 stops them for as long as the tombstone exists. An equal source cannot be the test, since its hash would outlast the erasure.
- **After an expiry** no record of the id exists. A maximum age would refuse backfills, and as a setting it would be a new feature.
- **A retry with another `@timestamp`** is outside the producer's contract. Where only a lost leader could tell it from a new event, removing either copy can lose an acknowledged one.
- **Reports.** A replay cannot be detected: a tombstone shows only that a create follows a delete, as every correction does, and its 201 truthfully says that the event was stored.
  A merge logs a warning with the id and both indices for each pair that only a lost leader could decide (`Verdict.UNDECIDABLE`).
- **How to avoid it.** Delete the event in the producer's queue too, or repeat the deletion after a replay. Take `@timestamp` from the event.
- **Script.** `system-tests/cases/writes/known_6_replay_stores_deleted_event.py`

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: a refusal only for an equal source, which needs a hash that outlasts the erasure, and a refusal for a time after the delete, which is when corrections arrive. A counter of creates over tombstones would count every correction too.
