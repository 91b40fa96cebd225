# known-32: a local restore whose files are gone never ends

Status: fixed

- **Found by** the author of undelete as a known gap, and shown by a model tester. Kind: hang. It takes the loss of every disk of a deleted shard, in a cluster without a store.
- **Cause.** A failed rebuild is repeated, and nothing told an outage from a loss.
- **Fix.** Every 2 s, one node applies the check of [snapshot-8](snapshot-8-green-health-omits-deleted-copies.md) to running local restores, and fails those that need a lost shard.
  While the only holder is down, health and `GET /_restore` say that the restore waits for it.
- **Not covered.** The same id stood for two other suspicions, which nobody has reproduced: a deadlock in `UnfollowedCopies.awaitsJoin`, and the lease of freeze-3.
- **Script.** `system-tests/cases/snapshots/known_32_local_restore_without_files_never_ends.py`
