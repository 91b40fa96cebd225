# freeze-3: a follower's rebuilds do not end while its leader keeps unfreezing the index

Status: fixed

- **Found by** one of four runs of `check_linearizability.py --regions 3 --nodes 1 --freeze --compaction`, and reproduced by a model tester. Kind: stall.
- **How it shows.** The lease period is 8 s, `freeze_delay` 1 s, and a download takes 16 s. With one delete every 4 s, each rebuild is followed by another, for as long as the deletes continue.
- **Cause.** A refused subscription renews the lease during the download. Each unfreeze starts a term, which closes that subscription, and `CopyIntake` opened none during a rebuild.
  Any change of the upstream's primary or session did the same.
- **Fix.** The follower subscribes again during the rebuild, and ignores the repeated refusal. The leader keeps such a lease at the commit that is being downloaded, instead of moving it to its latest one.
- **What failed.** The first version ignored answers only while the rebuild ran. A refusal that arrived after the installation started a rebuild of the replaced copy, and 3 of 400 simulator seeds never converged.
- **What remains.** If the upstream changes after the installation, while the follower's backups download, nothing renews the lease. That costs at most one more rebuild for each change.
- **Cost.** One subscription for each change of the upstream. While a follower repeats failing rebuilds, its lease stays at the first commit, and delays the compaction of that shard.
  A leader of 0.4.0 moves the lease, so the follower may rebuild again, as before.
- **Script.** `system-tests/cases/replication/freeze_3_rebuild_outlasts_short_lease.py`
