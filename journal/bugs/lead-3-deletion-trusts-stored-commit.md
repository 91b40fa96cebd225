# lead-3: a deletion drops the intact copies although the stored commit is damaged

Status: fixed

- **Found by** a model tester, from a lead of an earlier review. Kind: lost data. It takes one corrupt object, or a missing one and an outage of the store.
- **How it showed.** The snapshot was `SUCCESS`, even with the store down, and its restore got 400.
- **Cause.** `SnapshotWorker.storeFinalCommit` trusted the recorded commit. A flush succeeds although its upload fails, and an upload compares only names and sizes.
- **Fix.** The primary reads every object of the commit before it reports it as final. It reports each damaged one, uploads it again from its own files, and repeats the check.
  The snapshot takes over a longer commit within a second, so that a full disk, which removes the copies during the check, costs no stored write.
- **Rejected.** A listing finds no corruption. A sample, as in [known-18](known-18-snapshot-shares-damaged-object.md), is needless here, because each byte is deleted only once.
- **Cost.** A deletion reads its data once from the store, unless it purges. A large index stays `IN_PROGRESS` for that long, about 10 s per GB at 1 Gbit/s and node (calculated), and keeps its disk space meanwhile.
- **Test.** `CommitCheckTest`
- **Scripts.** `system-tests/cases/snapshots/lead_3_deletion_trusts_unverified_commit.py`, `system-tests/cases/snapshots/lead_3_deletion_trusts_corrupt_commit.py`
