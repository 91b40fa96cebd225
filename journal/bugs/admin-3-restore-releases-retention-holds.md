# admin-3: a restore of the global state releases every retention hold

Status: fixed

- **Found by** a model tester of the operator's tools. Kind: lost data, which can be undeleted for 24 hours.
- **Promise.** A held index does not expire until an operator checks its policy and puts it again, or sets its `index.lifecycle.name` (lifecycle.md).
- **How it shows.** A merge holds `orders`. A snapshot of another index is restored with its global state, whose policy equals the current one. `orders` is deleted at once.
- **Cause.** A restore stores each policy as a user's `PUT` does, which releases its holds. The same puts ended a pause of retention.
- **Fix.** A restored policy releases nothing, and holds the indices whose retention it shortens. Restored resources have `is_automatic`, so they end no pause ([lead-2](lead-2-template-copy-ends-retention-pause.md)).
- **Cost.** After restoring a shorter policy on purpose, the operator must put it once more. A Raft leader that still runs 0.4.0 releases the holds as before.
- **Test.** `RetentionGuardTest`.
- **Script.** `system-tests/cases/snapshots/admin_3_restore_releases_retention_holds.py`
