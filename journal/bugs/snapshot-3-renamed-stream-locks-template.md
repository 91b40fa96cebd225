# snapshot-3: a stream that is restored under another name locks its template

Status: fixed

- **Found by** two model testers. Also reported as public-3, and as snapshot-6 for `convoy-conflicts`. Kind: refusal, and a merge that never ends. It needs no fault.
- **How it showed.** After `ev-scans` was restored as `restored-ev-scans`, the unchanged template `ev-*` got 400. With `restored-convoy-conflicts`, a merge could not store its template, and reads stayed `incomplete`.
- **Cause.** `Resources.checkStreamsKeepTemplates` demanded a match for every stream that names the template or matches its patterns, whether or not it had one before.
- **Fix.** It fails only if the change takes a stream template away. That also frees the streams that 0.4.0 has restored, and those with a `-recovered-` name.
  The built-in template of conflicts now passes no check at all: a user's template of the same priority could have blocked it too.
- **Tests.** `RestoresTest.renamedStreamLocksNoTemplate`, `RestoresTest.overlappingTemplatesAreRefusedOnlyFromAUser`
- **Scripts.** `system-tests/cases/snapshots/snapshot_3_renamed_stream_locks_template.py`, `system-tests/cases/snapshots/snapshot_3_renamed_restore_blocks_template_updates.py`, `system-tests/cases/snapshots/snapshot_3_renamed_conflict_stream_blocks_merges.py`
