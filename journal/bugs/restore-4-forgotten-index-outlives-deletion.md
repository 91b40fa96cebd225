# restore-4: an index that a restored leader has forgotten outlives that leader's deletion of its name

Status: open

- **Found by** the reading of the fix of [restore-1](restore-1-restored-leader-without-evidence-loses-write.md), and then shown on real processes. Kind: wrong answer. No data is lost.
- **Promise.** A deletion removes every earlier index of its name, also one that the deleting cluster never saw (catalog.md).
- **Trigger.** Without a group, a leader is restored with a clock that is behind, reaches neither its store nor its follower, and gets `accept_loss`. It creates and deletes an index whose name its forgotten branch has used.
- **Cause.** The tombstone's branch has a lower number than the forgotten one, so the follower's index counts as created after the deletion, and is adopted.
- **Not built.** A new origin for the tombstone would also delete an index of that name that the leader has created since. `BootOrder` would have to decide each comparison of a tombstone and an index, on later leaders too.
- **Script.** `system-tests/cases/journal/restore_4_forgotten_index_outlives_deletion.py`
