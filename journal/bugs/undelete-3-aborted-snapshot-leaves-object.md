# undelete-3: an aborted snapshot leaves the chunk that it was uploading

Status: fixed

- **Found by** a model tester of undelete and snapshots. Kind: orphaned object, and a wrong `_erasure` report. It needs no fault.
- **Promise.** `DELETE /_snapshot/{repository}/{name}` deletes the objects that only this snapshot uses, also when it aborts it. `_erasure` names the
  repositories that keep documents (snapshots.md).
- **How it shows.** A running snapshot is deleted while a chunk of 1 MB is being uploaded. The deletion is acknowledged, and the chunk arrives afterwards.
  The repository lists no snapshot and `_erasure` names no repository, but the documents stay there. `_cleanup` deletes them.
- **Cause.** `abandonCreation` starts the removal at once. Its one scan does not wait for the replaced attempt, whose `currencyCheck` only precedes each upload.
  An ordinary later removal lists only the directories of the snapshots that it removes. A paused node should have the same effect, which was not run.
- **Fix.** An attempt that has uploaded and finds itself replaced reports its end. The controller then repeats the running removal, or starts a cleanup.
  The chunk exists, unreported, between its arrival and that scan. If the node dies just then, it stays until a `_cleanup`.
- **Script.** `system-tests/cases/snapshots/undelete_3_aborted_snapshot_leaves_object.py`
