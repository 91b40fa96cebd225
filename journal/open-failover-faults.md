# What the harder simulator still finds

The simulator now restores whole regions, and checks documents, catalogs and replays. Each large run after that found faults
that 500 seeds had missed. All runs are measured, each on new seeds. The checkers changed between them, in both directions.

| Commit | Seeds | Failed | Most of the failures |
|---|---|---|---|
| 902763c | 95,000 | 91 | Replayed events stored twice |
| 56fc37e | 35,000 | 30 | The same, and ten writes missing around a merged deletion |
| 3f425d1 | 20,000 | 22 | Replayed events stored twice |
| 96a2d9f | 100,000 | 23 | A former leader was taken for restored |
| 68f96b4 | 300,000 | 55 | The same, and deleted indices that returned |
| 23864f4 | 100,000 | 7 | Liveness only |
| 5aa5426 | 160,000 | 7 | Documents of a deleted index returned under a new name |
| f00b5bb | 102,000 | At least 17 | The first run with compaction: a rebuilt primary never uploaded. Two of its six parts were stopped early |
| d9d486c | 102,000 | At least 3 | Purges. Two of its six parts were stopped early |
| 8db6cea | 100,000 | 1 | A former leader was taken for restored |
| cfa9ef4 | 100,000 | 3 | Purges between two indices of one name, which are [now off](compaction-scheduling.md#purges-are-off) |
| e9b0edb | 100,000 | 0 | |

Each cause is in the journal page of its design. Several failures were faults of a checker, or limits that a checker lacked. One run without a
failure does not show that none is left: two of the seeds that failed at cfa9ef4 also fail at 8db6cea, whose own 100,000 seeds had no safety failure.

About half of the failures up to 3f425d1 were replays into generations of the first release that had no time ranges yet. At first we stopped the simulated
client from sending them. From feature level 2 on, such generations are now checked, and the client sends these replays again.

The faults that were found by reading now each have a file in [bugs](bugs/), and the README lists those that are open.

## Gaps in the checks

- Six mutants were withdrawn because the simulator found them late or never: no reports after a leader's own boot, a new member that
  answers as complete, no wait before a report, a rollover that revives a deleted stream, an unfinished generation that leaves the retry window, and purged
  deletes without effect. Direct tests cover these rules.
- The simulator does not run the packing of frames, `IdleWatch`, the rule for a generation that is deleted during a read, or the write stall of a compaction.

## Power loss

The log's recovery code changed, so three nodes on one virtual machine lost power together twice under bulks, flushes and
rollovers. Unsynced writes were dropped. Each node then held all 8,383 acknowledged bulks of 50 events, each event once.
