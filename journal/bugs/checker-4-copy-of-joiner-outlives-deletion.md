# checker-4: a joining cluster's copy of a deleted event survives

Status: suspected

- **Found by** late writes in the simulator, which failed `DOCUMENTS_ARE_SEQUENTIAL` twice. The seeds no longer reproduce.
- **Trace.** An event was deleted in an old generation while the removal of its duplicate was pending, and the other copy stayed. Once the cluster was at feature level 1. Once the copy came from the import of a joining cluster.
- **What was done.** c33bd518 read both as the known limit that both copies stay if the first was deleted. It added the second case to `docs/tail-recovery.md`, and `DocumentChecker.keepUnorderedCopies` allows both.
- **Why it is listed.** The [second reading](../review-of-freeze-and-version-checks.md) found the checker weaker, and a weaker promise is no fix. It needs a script, and then a fix or the argument that none is possible.
