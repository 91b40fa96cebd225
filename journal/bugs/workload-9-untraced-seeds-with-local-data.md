# workload-9: a third copy undoes a delete

Status: fixed

- **Found by** the simulator, in one of 1,100 seeds of `--local`. A model fixer reproduced it on real processes.
- **How it showed.** Two followers had unfollowed an index. The leader deleted a document that one of them held, and the other had written that id in an
  earlier epoch. After the merges, the deleted version was visible.
- **Cause.** `SeparateDeletes` drops a delete to spare a version that it had not seen. The deleted version then outranked the spared one.
- **Fix.** `SeparateDeletes.wasDeleted`: a log whose marks cover a put, and which holds an earlier one, has deleted it. The join leaves that put out.
  No cost. [united-1](united-1-joins-that-marks-do-not-decide.md) has what the marks cannot show.
- **Test.** `workload_9_third_copy_undoes_delete.py`.

Two seeds of `bin/simulate --catalogs --local` were errors of the simulator:

- **1900** ended with an adopted generation under the shorter policy of a replaced template. The leader had deferred the adoption, and `CatalogSimulation`
  let the member mirror the new template meanwhile. A real leader refuses that poll (`CatalogPoll.revealsTail`), and the simulation now does too.
- **7122:** `RetentionChecker.checkUnitedCopies` rejected a shorter policy that a user had set on that very index before the unfollow. The new leader
  had merely not mirrored it yet. The check is unchanged, so it can raise this false alarm again.
