# journal-24: a follower rebuilds again and again if its lease is shorter than a download

Status: fixed

- **Found by** a model tester at commit 034bf420, by reading.
- **How it showed.** The lease period was 1 s, a download took 8 s, and the leader stored a commit every second. Once its backups had
  downloaded the shard, the follower's primary was refused again and began a second rebuild.
- **Cause.** The refused subscription renews the lease during the primary's own download. It was closed when the replacement was installed,
  and the replacement subscribes only once a majority has caught up.
- **Fix.** `CopyIntake` passes that subscription to the replacement, which closes it when it becomes active or loses its role.
- **Same mistake.** If the session or either primary changed during a rebuild, nothing renewed the lease until the rebuild ended;
  see [freeze-3](freeze-3-rebuild-outlasts-short-lease.md).
- **Cost.** The leader keeps the history, and delays its erasure, for as long as that primary waits for its backups.
- **Test.** `system-tests/cases/replication/journal_24_lease_expires_while_backups_download.py`
