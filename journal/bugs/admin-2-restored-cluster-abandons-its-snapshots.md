# admin-2: after a restore from a backup, a cluster neither expires nor reports its earlier snapshots

Status: open

- **Found by** a model tester of the operator's tools, on real processes. Kind: deleted documents stay, and a wrong `_erasure` report. It takes the runbook for a restored region, or file-copied controllers.
- **Promise.** A policy's retention applies after each successful snapshot, and `_erasure` names the repositories in which the cluster has snapshots (snapshots.md). "Keep the retention within your deadline" relies on both.
- **How it shows.** A policy has `max_count: 1`. After `mark_restored`, `accept_loss` and `owner_uuid`, its snapshot from before the restore stays for good, with green health. Its deletion gets 400, "only the cluster that took snapshot [...] can delete it. If that
  cluster [home] is gone", although `home` answers. Once the later snapshots are deleted, `_erasure` names no repository, and the old snapshot still restores a deleted document.
- **Cause.** `RepositoryRules.formatWriterDirectory` uses the `cluster_uuid`, which each restore changes. Retention, deletions and `snapshot_count` cover only the current directory.
  The next snapshot also copies every object again. A former leader that has accepted the loss of a damaged shard was seen to take a new UUID too, without any restore.
- **Suggested fix** (not tested). Record the former UUIDs. Let `_erasure` and health name their directories while those have snapshots. Once `cluster.object_store.owner_uuid` names this cluster, apply retention and deletions to them too.
- **Test.** `system-tests/cases/snapshots/admin_2_restored_cluster_abandons_its_snapshots.py`
