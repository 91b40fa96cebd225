# freeze-2: at feature level 1, a retry outlives the delete of its first copy

Status: fixed

- **Found by** `bin/simulate --freeze --seed 151000118` at 4e198dc9, which fails `DOCUMENTS_ARE_SEQUENTIAL`. Kind: wrong answer. It is the case of [checker-4](checker-4-copy-of-joiner-outlives-deletion.md) at level 1, and has nothing to do with freezing or with [late-1](late-1-removal-precedes-proof.md).
- **Trace.** The clusters stay at level 1 until 169.5 s.

  | Time | Event |
  |---|---|
  | 16.9 s | Home stores `replayed-8` |
  | 29.3 s | East leads without that tail, and stores the retry in a later generation |
  | 30.7 s | East imports the tail. At level 1 the removal of duplicates waits for the upgrade |
  | 76.8 s | East acknowledges a delete of the imported copy. The tombstone has no `Lifetime` |
  | 169.5 s | The removal runs. The delete and the retry are of one epoch, so `EventCopy.judgeOrder` cannot order them and keeps the retry |

- **Cause.** A write to an imported event waits for the removal only from level 3 on. `docs/tail-recovery.md` lists a delete below that level among the pairs that stay.
- **Fix.** 1b4eb2d6 deleted the levels below 3, and with them the two conditions on the level in `OutstandingTails.createEventRules` and `isAwaited`.
- **Proof.** At 4e198dc9, the seed passes without those two conditions. The run then differs from 38 s on, so it was repeated with the conditions lifted at 76.7 s.
  That trace equals the failing one up to the delete, which is deferred, and the seed passes.
- **What remains.** A pair that an earlier release left is [residual-18](residual-18-stored-errors-stay.md).
- **Tests.** `BulkWriteTest.writerIsToldOfAnImportUntilItsDuplicatesAreRemoved` and `OutstandingTailTest.everyWriteToAnImportedEventWaitsForTheRemovalOfDuplicates`.
