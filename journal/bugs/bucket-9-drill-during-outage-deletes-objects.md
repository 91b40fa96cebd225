# bucket-9: a restore drill deletes the objects of an original that is down

Status: fixed

- **Found by** a model reviewer, in the manual. Kind: lost data in the store. Trigger: a drill on the original's bucket, while the original is down or cut off for 10 s.
- **Promise.** Garbage collection deletes no object of a current commit.
- **How it shows.** The drill takes the key prefix, and its uploads, retention and deletions remove the original's objects. An original that was only paused then yields, and stores nothing.
- **Cause.** The claim of [operator-8](operator-8-restore-drill-deletes-objects.md) took a silent owner for a dead one.
- **Fix.** Only an operator knows whether the original will return. A restored cluster deletes nothing and confirms no claim until the setting `cluster.object_store.owner_uuid` holds its
  `cluster_uuid`. Every restore replaces that UUID, so no backup carries the permission. No cluster confirms a claim before the store's boot marker and positions have been compared with its state.
  A cluster without the permission yields to any later claim, so that the original can boot beside a running drill.
- **Cost.** A real restore needs one more request. Until then the bucket grows, compactions do not finish and `_erasure` is pending. Uploads and repairs continue. Health turns yellow only ten minutes after
  the first refused deletion, so that a drill can be checked for green health without taking the prefix.
- **What remains.** A volume snapshot of the original's last state, started while the original is down, leaves the same disks and the same store as a restart. No rule can refuse one and allow the other.
  `mark_restored`, which the runbook sends, covers it. The original then finds the drill's boot in the store, counts as restored itself, and deletes nothing until it is
  named the owner. The script met this once under load, and failed because it did not follow that step. Removing the stored position reproduces it (one run).
- **Test.** `OwnedStoreTest`, and `system-tests/cases/operator/bucket_9_drill_during_outage_deletes_objects.py`.

| Rejected | Reason |
|---|---|
| A longer timeout | An outage can outlast it |
| `accept_loss` or `mark_restored` as the permission | A drill follows the runbook, and sends both |
| A report of another member as the permission | A drill of all regions has those too |
| Comparing host names, addresses or paths | A drill in an isolated network repeats them, and a real restore on new machines does not |
| A new prefix for each restore | Someone must still decide when the old one is erased, and every shard would be uploaded again |
