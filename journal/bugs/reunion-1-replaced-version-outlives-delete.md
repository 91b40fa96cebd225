# reunion-1: a replaced version is visible after the delete of its successor

Status: suspected

- **Found by** the simulator: seed 155700612 of `--reunions` at 21d16710, 1 of 1,000, fails `DOCUMENTS_ARE_SEQUENTIAL`.
- **Trace.** West leads, and east and home each write id 5 in an unfollowed copy of the index. West writes it at 53.8 s, in a branch that orders before east's write of 47.6 s. Forced promotions join the copies.
  East unfollows again and deletes the id at 64.0 s, before a join with west's copy. In the end west's version is visible.
- **Probably** the documented rule that a delete from before a promotion removes only the versions that its copy had seen, while the checker counts west's version as replaced by east's. The index is never deleted or retained.
- **Not checked.** Whether east had seen west's version, and whether the seed fails on earlier commits. It needs `force` with unfollowed indices.
