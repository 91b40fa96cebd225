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

## Second check: the changes since 2b37338

A model that wrote none of these changes read their server, protocol and index diffs, and tested what they could break.
The recorded load gained a stream of long free text and four streams that become idle between writes. With a planted bug,
a copy that keeps its idle group's freshness while records arrive, `RandomFaultTest` found 4 violations, on an idle stream.

### Bug found

One search in 19,350 of the idle scenario below was wrong. The cause is older than these changes. An isolated leader had
created a stream that its successor never heard of, so no index there was marked `incomplete` for it.

| Read on the new leader, with `max_staleness` | Before | Now |
|---|---|---|
| A pattern that matches only that stream | 200 with no hits and `incomplete: false` | 503 (f0753c6) |
| The stream, after a client has created it again | 200 without the former leader's writes | 503 (ce65595) |

No write was lost. The recorded load cannot show this, because it creates its streams beforehand. The fix has a cost:
every stream or index that is created after a failover refuses `max_staleness` until the former leader is back or the loss
is accepted. The checker wrote this fix, and another model reviewed the one test that it changed.

### Throwaway scenarios

They ran on commits from 8fa1e09 on; only the second text run was on f1da308.

| Promise at risk | Scenario | Result |
|---|---|---|
| Freshness of idle and new shards | 3x3, idle for 75 s and again before each fault: isolated and paused primaries, slow nodes, expired leases, an emptied store, a failover, a switchover | 130 writes, 19,350 searches; the bug above |
| `_source` is exact and copies are equal, with vocabularies | 2x3, twice: 12,000 to 14,000 documents with escapes, Unicode, arrays and five analyzers, through an election, restarts, bootstraps, a re-applied tail, a merge and a released writer | Every source equal; 1,200 queries equal to OpenSearch's and on six copies |
| Validation that overlaps an apply | 12 clients on one shard: 1.06 million answered creates, overwrites, deletes and conditional writes, mostly on contended ids, and eight faults | No duplicate, skipped version or lost update |
| A 429 stores nothing | 90 clients with bulks of 4,000, and pauses | 6,063,904 acknowledged and stored; 8,096 refused and absent |
| Declined searches are answered elsewhere | Restarted, emptied, new and all-cold nodes with 300,000 documents | 14,838 searches, none failed or wrong |
| Tighter packing, counting by ordinal | The differential test with 48,000 operations and a new seed | Both pages of 1 search in 2,500 differ. It sorts by `avg`, and the documents show that OpenSearch skipped hits again |

### Recorded histories on f1da308

None found a violation, and none was repeated. The load average was about 60.

| Run | Histories | Acknowledged events | Unknown outcome | Searches | Register operations |
|---|---|---|---|---|---|
| `RandomFaultTest` 3x3, seeds 8000 to 8006 | 7 | 310,316 | 1,892 | 75,914 | 40,215 |
| 2x4, even seeds 8100 to 8108 | 5 | 193,607 | 604 | 57,693 | 28,672 |
| 1x5, odd seeds 8101 to 8107 | 4 | 159,112 | 3,746 | 21,800 | 21,772 |
| The store, disk, old disk, restart, one-way partition, switchover and region failover tests | 24 | 342,570 | 3,836 | 27,535 | 3,322 |

They also hold 867,523 refused events, 336,120 stream samples, 35,015 conditional updates and 2,068 paged reads.

### Changed tests

| Change | Verdict |
|---|---|
| 30% of simulated runs write in bursts | Those runs write less during faults, but reach idle copies. A new condition requires all copies to become idle |
| `RunbookTest` expects 503 for a stream created after the failover | Follows the fix above, with the same count and byte limit |
| The benchmark requires every event only once counts have converged | As strict: counts that do not converge are still reported as wrong |
| `ObjectCommitStoreTest`, `PackedArrayTest`, the warm-up test, `RandomLog` | As strict or stricter |

### Not checked

Power loss, clock faults, Amazon S3, TLS under faults, a download on a really full disk, and the paced rollovers of a lifecycle
policy. The simulator was not run again for this check. A promoted cluster that has no index at all marks nothing `incomplete`, and a
name that it does not know still gets 404.
