# An independent check of the promises

A model that wrote none of the system listed its promises, reviewed the changes since 1d26cfb and ran the checks below.
No person reviewed it.

## Promises and their checks

H is the history checker on real processes, and S the simulator. A star marks a check that this review added.

| Promise | Checked under faults by |
|---|---|
| An acknowledged write is on a majority and survives any failover in its cluster | H, S. Lost unsynced writes only in S |
| Without a majority nothing is acknowledged; an old or empty disk neither votes nor answers | H, S |
| A retry stores an event once, also across a rollover or a region failover; a 4xx stores nothing | H |
| Each copy shows a gap-free, duplicate-free, committed prefix | H, S |
| A follower stream has one write index and the leader's order, and takes writes once promoted | H, S |
| Copies at one checkpoint are equal, however they were built | H and S for contents; `SearchEquivalenceTest` for results |
| A follower whose history is gone says so; `max_staleness`, `staleness_ms` and `min_checkpoint` hold | H, S |
| A group has one writable region; a former leader's tail is recovered | H, S |
| Conditional writes lose no update | H |
| A realtime get, a 404 and a 409 are current | H*, S |
| Updates and deletes survive, also in a re-applied tail | H* |
| A scroll or point in time is one snapshot | H* |
| An index is usable through every node once a write to it is acknowledged; `refresh` covers every serving copy | `NewIndexTest`* |

Only tests without random faults cover the conflict stream, `_delete_by_query`, lifecycle deletion, forced promotion,
restored leaders, limits and security. Nothing checks clock rate errors or Amazon S3.

Each new check was run against a planted bug.

| Planted bug | Result |
|---|---|
| A get skips the primary's confirmation | Missed with paused primaries; 40 violations with an isolated one, now in `NodeFailureTest` |
| A point in time reads the current snapshot | 2 violations |
| Tail recovery drops deletes | 387 violations |
| A 404 or 409 skips the confirmation | **Missed.** An isolated primary's first logged write blocks its later answers. Only `DataNodeTest` covers it |

## Bugs found

Both came from reading the code. No recorded history showed them, because the load creates its indices beforehand.

| Symptom, on a node 400 ms behind | Cause | Fix |
|---|---|---|
| 14 of 15 gets of an acknowledged write answered 404 | The node had not heard of the new index. Deletes and searches took the same path | A missing index waits for the controller's confirmation of the catalog |
| 2 of 15 counts after `refresh=true` lacked the write | The refresh skipped a copy that did not exist yet, and a new shard's copy is readable while empty | The refresh waits for the node's catalog. A recovering copy also stays so until it has the write |

The first fix of the refresh covered only recovering copies, and 45 of 45 sequential attempts passed. That was luck: with
five concurrent clients 31 of 100 counts were still wrong, and none after the second fix.

`OpenSearchClientTest` had a race too: it could pause a follower before its first freshness mark, so `lag_millis` stayed null.

## Changed tests

| Change | Verdict |
|---|---|
| The simulator loses no disk while any shard of the region has one voter or an abstaining one | Sound: no protocol survives the loss of the last copy. The condition is the protocol's own flag, but clearing it early only adds losses, and `LIVENESS` catches one that never clears |
| After a region failover, searches are compared on generated ids only | Necessary but weaker: a gap of client-id events alone passes. Both kinds share each record, and the final state still covers both |
| Any region may succeed an isolated leader | As strict on safety. Another test still requires the priority order |
| A simulated acknowledgement counts from its commit | Equivalent for clients, who cannot tell it from a delayed response. The mutant that votes before its grant has expired still fails |
| Old generations may change their role late | Narrower by design. The exception excludes write indices and requires a fenced former leader |
| `CatalogFollowingTest` partitions the follower during a restore | As strict: it keeps the reused versions that the test is about. A new test covers the other order |
| Fault tests wait for leases and stored commits instead of sleeping | As strict or stricter |
| The recorded load slows by up to 4x if there are more nodes than cores; the client timeout is 120 s | Weaker on small machines only |
| `concurrentSnapshotsAreExactPrefixes` uses `applyAndIndex` | Covers more batch sizes. Large batches through `apply` never race a search |
| The rest | Additions, longer timeouts, or expectations that follow a documented change |

## Runs

None found a violation. Other work kept the machine at a load average of 35 to 120.

| Run | Size | Commits |
|---|---|---|
| `RandomFaultTest`, regions x nodes 1x5, 2x4, 3x3 and 3x4 | 4, 4, 14 and 2 seeds | 146a00a to 9239b73 |
| The same on the final code: 1x5, 2x4 and 3x3 | 2, 3 and 3 seeds | 2d71703 |
| Five or six leader changes, each interrupting the previous recovery; 3x1 and 3x3 | 9 and 2 seeds | 6bce053 to 2d71703 |
| 25 drains, pauses, partitions and kills of one primary | 4 seeds | 024a614 |
| 240,000 documents of 800 B while nodes, regions and disks fail | 2 seeds | 870df2a |
| Simulator | 100,000 seeds, with 599,813 disk losses | 169c792, whose protocol and simulator are the final ones |

The three unnamed scenarios were throwaway variants of `RandomFaultTest`.

The differential test has 1,500 ids, too few for cached counts, value indexes and block skipping. A variant with 160,000
documents differed in 3 of 4,000 searches, all sorted by `avg`. The generated documents show that OpenSearch had skipped a
hit each time.
