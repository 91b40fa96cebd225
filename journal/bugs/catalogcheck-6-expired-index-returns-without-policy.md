# catalogcheck-6: a promoted partial follower adopts an index that its retention has deleted, and keeps it for good

Status: open

- **Found by** a model tester of the fix for catalog-8. 034bf420 passes the script.
- **Kind.** Broken promise. Trigger: a follower that skips an index is promoted, without a group.
- **Promise.** Each index is deleted by its policy, and a deleted index does not return unless a later leader wrote in it.
- **How it shows.** East follows `orders` and skips `scratch`. After its promotion it gives `orders` a policy, which deletes the index. When home
  returns, `orders` is back with all its documents and without a policy.
- **Cause.** `IndexAdoption.isKnown` is false for every index on a partial leader, and retention leaves no tombstone. The adopted entry has home's settings.
- **Suggested fix, untested.** While the catalog is partial, let retention leave a tombstone by UUID, or keep the records of the index's settings.
- **Same mistake.** By reading: the generations of a stream whose policy name the new leader has changed.
- **Script.** `system-tests/cases/catalog/catalogcheck_6_expired_index_returns_without_policy.py`
