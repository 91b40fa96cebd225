# snapshot-4: `_erasure` omits a repository that was registered again

Status: fixed

- **Found by** a model tester of snapshots. Kind: wrong answer.
- **Promise.** `GET /_erasure` names the repositories with snapshots (snapshots.md).
- **How it shows.** A repository with a snapshot is made readonly, or is unregistered and registered. `repositories` is absent, and the snapshot still restores a deleted document.
- **Cause.** The report trusted `snapshot_count`, which a registration resets and only a finished operation sets.
- **Fix.** A repository is listed unless a finished operation has found it empty.
- **Rejected.** Counting the snapshots at the registration: another cluster can add some to a readonly repository at any time.
- **Cost.** A new, empty repository is listed too. It does not keep the report pending.
- **Test.** `ErasureReportTest`.
- **Script.** `system-tests/cases/snapshots/snapshot_4_erasure_omits_registered_repository.py`
