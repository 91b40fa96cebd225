# sequel-5: a failed restore denies that it has replaced templates and policies

Status: fixed

- **Found by** a model's reading, and reproduced on real processes. Kind: wrong report, after a missing object or any other failure of a restore.
- **Cause.** `include_global_state` takes effect at the start, as the manual says, and the error always said "changed nothing".
- **Fix.** The error names the templates and policies.
- **Rejected.** Storing them at the end. One request starts several restores that end separately, and a stream needs its template when it is published.
- **Test.** `system-tests/cases/snapshots/sequel_5_failed_restore_denies_global_state.py`
