# What the harder simulator still finds

The simulator now restores whole regions, and checks documents, catalogs and replays. Each large run after that found faults
that 500 seeds had missed. All runs are measured, on 32 cores. The checkers changed between them, in both directions.

| Commit | Seeds | Failed | Most of the failures |
|---|---|---|---|
| 902763c | 95,000 | 91 | Replayed events stored twice |
| 56fc37e | 35,000 | 30 | The same, and ten writes missing around a merged deletion |
| 3f425d1 | 20,000 | 22 | Replayed events stored twice |
| 96a2d9f | 100,000 | 23 | See below |

About half of the earlier failures were replays into generations of the first release that had no time ranges yet. They ended
because the simulated client stopped sending such replays, not because the product changed. The product stores them again, as
the first release did, until the upgrade has finished. Preventing that would cost each live create up to 168 lookups meanwhile.

## Seeds that fail at 96a2d9f

None is an accepted limit. Each is a fault of the protocol or of a checker, and stays open until a trace shows which. Reproduce
one with `bin/simulate --trace --seed N`.

| Invariant | Seeds | Observation |
|---|---|---|
| `DOCUMENTS_ARE_SEQUENTIAL` | 1076935, 1097550 | A replayed event is missing |
| | 1043750, 1088105 | A retried event stays duplicated |
| `NO_SILENT_GAP` | 1004320, 1041940 | A copy's marks cover a write whose record it lacks |
| | 1003380 | An empty copy claims freshness |
| `ACKNOWLEDGED_CATALOG_CHANGES_STAY` | 1009423, 1058605, 1076535 | A deleted index exists again |
| `SINGLE_WRITABLE_REGION` | 1088044 | Epoch 1 acknowledges after epoch 2, 4.6 s into the run |
| `LIVENESS` | 1001386, 1009544, 1022503, 1023269, 1046826, 1065471, 1076981, 1078232, 1094608 | A copy in the first leader's region stays incomplete or does not start |
| | 1020930, 1025490, 1062924 | The leader has no streams; copies never become idle; a shard takes no writes |

## Leads

- In earlier traces of a duplicate, a tail on intact disks that returned reached the leader's log without an import, so no removal
  was scheduled. A sweep of all backing indices at a promotion that follows a restore might close this. It is untried.
- In two earlier seeds that stayed incomplete, the first leader took a new UUID although its region had not been restored.
- In seed 1088044 the group was confirmed and no disk was restored. Manual promotions overlapped, and the late acknowledgement came
  from a primary that its controller had just replaced.
- In seed 563950 at 902763c, a restored cluster was promoted to an epoch below that of its own log, and its later writes lost.

## Found by reading, and not yet tested

- A token whose whole index was lost, after an undetected restore or `accept_loss` in the leader's own epoch, is taken for a deleted
  index's and accepted.
- Before two plain indices of one name have merged, a write with a generated id of the other index is routed by hash. With several
  shards it can miss its document.
- A follower that is created with a fast clock, and joins a leader of feature level 1, keeps overstated ages. After its promotion it
  could delete early. A clock that is under two hours ahead at the upgrade shortens retention once by that much.
- Without a group, putting a policy again can expire a generation to which a cut-off former leader still wrote.
- If a field gains a numeric type between two pages, the sort value of documents without it changes, and they can repeat or be skipped.

## Gaps in the checks

- Four mutants were withdrawn because the simulator found them late or never: no reports after a leader's own boot, a new member that
  answers as complete, no wait before a report, and a rollover that revives a deleted stream. Direct tests cover these rules.
- The catalog checker treats a partial follower as holding no change after a restore, which is too lenient.
- The recorded histories of the system tests turn forwarding off. Only the [independent check](audit.md) ran it under faults.

## Power loss

The log's recovery code changed, so three nodes on one virtual machine lost power together twice under bulks, flushes and
rollovers. Unsynced writes were dropped. Each node then held all 8,383 acknowledged bulks of 50 events, each event once.
