# disks-3: a `data_dir` that returns from a file copy passes for a restart

Status: fixed

- **Found by** a model's review of [repair-1](repair-1-majority-of-snapshots.md) and [journal-14](journal-14-reads-claim-to-be-complete-after-restores-force.md), of which it is the fixable part.
  Kind: lost data and wrong answer. Trigger: a restore by `cp` or `tar` that nobody follows with `mark_restored`.
- **Promise.** While a cluster or a shard may lack acknowledged writes, it does not answer as complete.
- **How it showed.** A read with `max_staleness` got 200 with 10 of 20 events, both after a data node's restore and after the whole cluster's.
- **Cause.** Detection used only the files' content, which equals that after a power loss.
- **Fix.** `birth` and `raft/birth` hold their own birth times (`BirthMarker`), which no copy keeps.
  - A boot in which a majority of the controllers has copied Raft files counts as `mark_restored`, in its first transaction. A minority cannot have lost a committed entry, so moving one controller needs no call.
  - A data node's copy counts as an old disk, unless it records the clean shutdown of the node's latest session, or the cluster was copied with it. Without the second exception, every shard of a
    restored cluster would be quarantined for a loss that the restore already reports.
  - A node renews a marker once the consequence is durable.
- **Without birth times** Java reports the modification time as `creationTime`. If the two are equal, the node changes the modification time and reads again. If the value follows, it writes no marker and ignores an existing one.
- **Rejected.** The inode number: ext4 reused it after `rm` and `cp -a`, and some file systems change it at each mount. The change time: `chown` and `chmod` change it.
- **Cost.** A file-copied disk beside two crashed voters quarantines the shard although all three voters return, where 0.3.0 recovered by itself.
  Moving a whole cluster by file copy needs `accept_loss`. Volume snapshots, and copies that overwrite files in place (`rsync --inplace`, or `cp` onto the existing directory), stay undetected.
- **Tests.** `BirthMarkerTest`, `BootValidatorTest`, and `system-tests/cases/operator/disks_3_file_copy_passes_for_restart.py`. The other tests imitate volume snapshots with `restore_snapshot` and
  `DiskFaults.restoreSnapshot`, which overwrite in place, so that none of them passes through this fix.
