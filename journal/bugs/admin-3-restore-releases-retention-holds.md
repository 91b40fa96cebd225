# admin-3: a restore of the global state releases every retention hold

Status: open

- **Found by** a model tester of the operator's tools, on real processes. Kind: lost data, which can be undeleted for 24 hours. It takes a hold, and a restore with `include_global_state: true`.
- **Promise.** A held index does not expire until an operator checks its policy and puts it again, or sets its `index.lifecycle.name` (lifecycle.md). That page names no other release, and snapshots.md does not mention holds.
- **How it shows.** A merge holds `orders`. A snapshot of another index is restored under a new name, with its global state, whose policy equals the current one. `orders` is deleted at once in every region.
  The response does not mention it. A run with three held streams lost all their rolled-over generations in the same way.
- **Cause.** `RestoreEndpoints.restoreSnapshot` sends each policy as a user's `put_resource`, which calls `RetentionHolds.releaseIndices`.
- **Suggested fix** (not tested). A restored resource releases no hold and ends no pause of retention. If it shortens a policy, hold the indices that it would expire, as a merge does.
- **Same mistake** (read). The same puts end a pause of retention. They also stay if the restore then fails, although its error says that it "has failed and changed nothing".
- **Related** (seen). An index that is held under `_retention:40s` cannot be released by the advised `PUT /_ilm/policy/_retention:40s`, which gets 400 for the name.
- **Test.** `system-tests/cases/snapshots/admin_3_restore_releases_retention_holds.py`
