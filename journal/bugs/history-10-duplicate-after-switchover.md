# history-10: after a switchover, reads show both copies of a retried event without `incomplete`

Status: open

- **Found by** a model tester of replication and failover.
- **Kind.** Wrong answer. Trigger: a switchover while a create waits for a slow fsync.
- **Promise.** An event that was sent to both leaders is reduced to one copy, and reads are `incomplete` until then.
- **How it shows.** The create gets 503 from home and 201 from east. Home commits its copy after the switchover. For some round
  trips, counts on home then return 2 with `"incomplete": false`. The merge removes the duplicate afterwards.
- **Cause.** The final ends cover only committed records, so east inherits home's completion id (`Handover.COMPLETE`) although home
  has a tail. `ReadAdmission.assessCopy` sets `mayHoldMergedTail` only if that id is not `INITIAL_COMPLETION_ID`, and the index's
  own flag lasts only from the start of the import to the leader's removal.
- **Suggested fix, untested.** Let a primary report its final end only once its whole log has committed, so that a drained leader has
  no tail. Or drop the test of the completion id in `assessCopy`.
- **Same mistake.** By reading: `TailSources.recordRecoveryStart` flags the index just before the import, so a node whose catalog
  lags can show the imported copy before it has the flag, also for a `max_staleness` read.
- **Script.** `system-tests/cases/replication/history_10_duplicate_after_switchover.py`
