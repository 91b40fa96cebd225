# known-27: seed 4950 lost an event, and was never traced

Status: dismissed

It is no further bug, but [events-1](events-1-compacted-removal-is-not-undone.md), which 95f054ea fixed six hours later. A model reproduced the seed at 2a01e384 under the mutant
"a condition does not wait for the tail", and printed each record of the id `replayed-14`.

| Second | Step |
|---|---|
| 36.5 | Home stores the event. Its backup has it; those of east and west do not |
| 56.9 | East, now the leader, stores the retry in a new generation |
| 64.0 | East removes the first copy. By second 70, every region has compacted that removal |
| 90, 102 | West and east are restored from before both copies. The retry's generation is lost with them |
| 114.0 | West leads, and imports the removal from home, without a source |
| 119.3 | Home is restored, and has the first copy again. West's marks cover it, so home sends nothing |
| 136 | West finds the removal, does not know the generation that it names, and takes that for deleted |
| 137.3 | Home follows west, which erases the last copy |

- **Both causes of events-1 take part.** With the unknown generation counted as lost, the seed still fails, because west has no source. Only `RemovalScan` fetches it from home.
- **Wrong guess.** That west had the source and compacted it at second 135.5. With that compaction held back, the seed fails in the same way.
- **The mutant** has no part in these steps: both creates found no document, and so had no condition to wait for.
- **Not shown.** That the seed passes with the fix, since any change to the protocol changes what a seed does. The script of events-1 runs the same order of a compacted removal and a later holder on real processes.
- **The 131 unidentified answers** of one benchmark run, which this id also covered, were not kept. [journal-19](journal-19-wrong-answers-benchmark-runs-were-never.md) has the attempts to repeat them.

## Review

A model that had not written the argument tried to refute it. The dismissal stands, by reading. The trace ends in the two causes of events-1, whose script covers that order. The seed was not run again.
