# checker-4: a joining cluster's copy of a deleted event survives

Status: fixed

- **Found by** late writes in the simulator, which failed `DOCUMENTS_ARE_SEQUENTIAL` twice. The seeds no longer reproduce.
- **Trace.** An event was deleted in an old generation while the removal of its duplicate was pending, and the other copy stayed. Once the cluster was at feature level 1. Once the copy came from the import of a joining cluster.
- **Kind.** Wrong answer: the delete gets 200, and a complete read shows the event.
- **What failed first.** c33bd518 read both as a known limit. It added the joiner's case to `docs/tail-recovery.md`, and let `DocumentChecker` allow both.
  The [second reading](../review-of-freeze-and-version-checks.md) found the checker weaker. The exemption and the sentence are removed again.
- **Cause.** The delete and the import are in different shards of one epoch, so no record orders them. Only writes to the imported copy waited for the removal.
- **Fix.** From the adoption of a joiner's generation until its duplicates are removed, every delete of a stored event of that stream waits (`EventRules.defersDeletes`).
  The import first waits until the other generations' primaries have that state (`TailImport.fenceDeletes`).
- **Cost.** If the joiner goes dark during its import, those deletes get 503 until it returns or its loss is accepted. Creates and updates do not wait.
- **Rejected.** Ordering the delete by an incarnation that the adoption begins needs no wait. It would remove an acknowledged event after an adoption by 0.3.0, which begins none.
- **Tests.** `OutstandingTailTest.onlyDeletesOfStoredEventsWaitForTheImportOfAJoiner` and `DocumentCheckerTest.deleteRemovesEveryEarlierCopy`
- **Script.** `system-tests/cases/journal/checker_4_copy_of_joiner_outlives_deletion.py`
