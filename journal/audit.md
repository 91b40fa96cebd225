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

## Third check: region failover, merging, replays and forwarding

A model that wrote none of this code took the promises from the requirements, the design and the manual, and wrote its own
recorder and checker. They use only `convoy local` and the REST API, and are not part of the repository. No person reviewed this check.

### Promises and their checks

Clients in every region, followers included, recorded their requests and responses on one monotonic clock.

| Promise | Check |
|---|---|
| No acknowledged write is lost, and a refused one is not stored | Every event in every node's final state. One with a conflicting mapping may be in the conflict stream |
| A retried or replayed create is stored once | No duplicate at the end or in a read that is not `incomplete` |
| Puts, updates and deletes join in origin order | Each field is a register, whose value must come from a write that no required write follows |
| Deleted events, indices and streams stay deleted | Every read that must reflect the deletion |
| Conditional writes lose no update, and identities never repeat | Acknowledged `_primary_term`, `_seq_no` and generated ids |
| A displaced version reaches the conflict stream, and a delete erases it | The final conflict stream |
| `max_staleness`, `staleness_ms`, `incomplete` and `min_checkpoint` hold | Every search, count and get, also a 404 and through an alias or a pattern |
| A follower shows a gap-free prefix | Sequence numbers of the hits in one-shard indices |
| Acknowledged templates, policies, aliases, settings and rollovers survive | Catalog reads during and after the faults |
| A stream has one write index and one order | Every listing against every other |
| Copies agree | Digests at equal checkpoints in a region; final hits, versions, catalogs and digests on all nodes |
| A group has one leader, and `/_failover/writable` is true | Order of terms and epochs; no 12 probes with 200, about 4 s, while every stream bulk fails |
| A dark region costs under 30 s of writes; the others keep searching and deleting, also after a restart | Gaps between acknowledgements, and a stream with 8 s of retention |
| Recovery ends | Complete reads on every node within 130 s, no node exit and no ERROR line |

The checker flagged 29 kinds of doctored history. Four were each missed on one history, and flagged on others. Their rules did not apply
there: no version was provably displaced, a deleted event could be replayed, two leaders were permitted, or a retention lease had expired.

Each run chains up to five seeded episodes: node kills, pauses, partitions and lost disks; failovers with tails, also in chains,
over slow links and without a store; crashes during a merge; planned, interrupted and concurrent switchovers; forced promotions;
restarts of all regions; restores from old disks; an empty boot before the intact disks return; writes before a join; a dark region
with `accept_loss`; and expired retention leases. In four runs, wall clocks also jumped by up to two years.

### Runs

| | 1123058 to 6a05a8c | Repeated with new seeds on 8e73073 and 96a2d9f |
|---|---|---|
| Runs of regions x nodes 3x1, 3x3, and 2x1 without a group | 36, 13, 19 | 10, 4, 5 |
| Episodes | 208 | 50 |
| Creates answered with 201 or 409; with an unknown outcome | 261,717; 45,375 | 59,746; 9,222 |
| Acknowledged puts, updates and deletes of keyed documents | 64,826 | 14,869 |
| Acknowledged changes to templates, policies, aliases and settings | 10,035 | 1,878 |
| Answered reads | 183,475 | 43,886 |
| Longest write outage after a region went dark | 23.7 s | 19.4 s |
| Kinds of violation | 6 | 0 |

No run lost an acknowledged document outside the manual's limits, or ended with a duplicate. Three of the earlier runs never reached
their final comparison: two because of the fourth violation, and one because the script omitted a manual promotion.

### Violations

| Violation | Seen in | Later runs |
|---|---|---|
| A following group member acknowledged a new template or policy and kept it to itself | Every group run up to b492d35 | Fixed by 772b16b; not seen again |
| A template or policy request that was in flight while its leader stepped down got 200 and stayed on that cluster | Seeds 100 and 151 | Not seen since 772b16b |
| A follower that had entered a forced leader's epoch, but lacked its catalog, answered `min_checkpoint` without the write | Seeds 4 and 150 | Fixed by ee8c303; not seen again |
| After outages or switchovers alone, a cluster concluded that it had been restored, and `incomplete` never cleared | Seeds 102 and 15 | Fixed by fced753; both seeds pass |
| A returned leader briefly showed a retried event twice with `incomplete: false` | Seeds 105 and 210 | Both pass on 6a05a8c |
| A switchover to a cluster with an unmerged tail stopped writes for 20 s and failed, because the drain blocked the merge. Retries failed for 147 s | Seeds 16, 207 and six more | Fixed by 6a05a8c; seeds 15 and 16 pass |

A seed fixes the faults but not the timing. The second to fifth violations are races, so a later pass is weak evidence for their fixes.

### Checks that were wrong

| First version | Why it was changed |
|---|---|
| Every acknowledged template or policy reaches all regions | A follower outside a group may keep its own. The rule still binds group members |
| A complete read never shows an id twice | After a delete and a new create in another generation, a lagging shard may still show the first copy, since prefixes are per shard. This passes only while the read need not reflect the delete |
| An event exists if its replay got 409 after a delete | A new leader answers from what had reached it, and the delete can be in a tail. The rule still applies once the leader must hold the delete |

### Not checked

The load was about 100 requests a second, so tails were small. Nothing here covers upgrades, credentials, TLS, power loss, damaged
files, search replicas, `_delete_by_query`, scrolls, updates in backing indices, two clusters that lose their disks at once, or a restore with a
wrong clock. Every dark region returned in the end.

When a leader's disks were destroyed, its last seconds of writes counted as unknown unless a read had shown them in another region.
Writes of different leaders in an episode with `force` or a manual promotion could take either order, and an index deletion in such an episode or
around a restore could be voided by any write to that name.

## Fourth check: large loads, damage, full disks and upgrades

A model that wrote none of the code extended the third check's recorder. No person reviewed this check. The load gained bulks of 250 events,
scrolls, `_delete_by_query`, updates in backing indices and health probes. The faults gained damaged files on stopped and running nodes, really
full disks, a region that never returns, and upgrades from e5a97df.

| Commit | Runs | With a violation | Acknowledged events | Replays answered with 409 | Answered reads |
|---|---|---|---|---|---|
| 68f96b4 | 22 | 3 | 6,256,482 | 1,469,823 | 75,519 |
| 27da97b | 13 | 1 | 4,088,855 | 972,504 | 50,696 |
| be471ac | 4 | 1 | 363,527 | 90,885 | 3,890 |

Only runs with damaged files had violations. The longest write outage after a region went dark was 25.2 s. Separate scripts found the last four faults below.

| Fault | Outcome |
|---|---|
| A page that changed after its first read was trusted. A merge copied the damage into a file with valid checksums, and new copies took it | Fixed by 8b49762. A search can still read such a page until the next scrub: 4 wrong answers within 5 s on be471ac. [Damage](../docs/damage.md) states this limit |
| A get answered 500 while another node was stopping | Seen since only from nodes of e5a97df. It is a race, so that is weak evidence |
| A sole copy silently lost a damaged last batch of its log | Fixed by 1bf3fe5 |
| Health stayed green while fsync hung on a majority | Fixed by 6709b82 |
| Merging large documents exhausted a heap of 1 GiB, in a crash loop | Fixed by 19f8de4 |
| A merge stalled if the conflict stream could not be created | Fixed by 444ce2e |

One simulator exemption, for the loss of both copies of a retried event, was wider than its limit. d6a2c21 narrowed it.

## Fifth check: sealing, compaction, erasure and the term directory

Another model that wrote none of the code made this check, and no person reviewed it. In its recorded histories, generations are sealed at once and the
erasure delay is 3 s. Clients in every region call `_forcemerge` and change `index.sort.field` throughout the faults. Some runs have retention leases of 3 s.

### Promises and their checks

| Promise | Check | Result |
|---|---|---|
| Every promise of the third check, also over placement groups, packed frames and several connections | The recorded histories | See below |
| The term directory and the skipping of idle shards change no answer | In the histories, each lookup's total lies between the required and the possible writes, and its page has no gap. At the end it equals a query that bypasses the directory | Held |
| The same, exactly; a replay into a sealed generation gets 409 | A model of 3 streams with over 36 generations each and changing mappings, through updates, deletes, deleted generations and restarts | 4,956 searches and 2,112 replays were right |
| Sealed and untouched copies give identical results and the exact `_source`, also during sealing, after updates, and for data of e5a97df | Raw responses of a leader against those of a follower that cannot compact, because its store is down. Random queries, sorts, pages and aggregations over 14 fields with arrays, extreme values and unusual JSON | 27,357 responses were equal, and 495,794 reads of sources returned the bytes that were sent |
| A tail merges without history | Eight promotions in which the holder had compacted its tail, four of them with purges, against a model of every document | Held |
| A deleted document is in no file once no region reports it as pending | A scan of every file and zstd frame of all nodes and stores for 41 markers, each of which it found before the delete. The cases include updates, JSON keys, deleted indices, tails, conflict entries, hidden indices, stopped and damaged nodes, and data of e5a97df | Held, at most 72 s after the delay was set to 2 s |
| Erasure ends | At the end of each history, `/_erasure` is empty in every region within 160 s, except for shards that a pinned commit blocks | Three faults, below |
| An overwritten index stays within 3x of its live size, and 1.5x after `_forcemerge` | Random overwrites of 100,000 documents, whose files took 7.7 MB when written once | After 4 million on 34b6484: 7.6 MB, and 5.6 MB after `_forcemerge`. Sampled peaks were 21.4 MB on a node and 24.5 MB, or 3.2x, in a store. Before writes waited for compactions, both reached 30 MB |
| A follower that needs compacted history is `stale`, serves its prefix and rebuilds | An expired lease while the leader's store is down, and restarts of the follower | Held |
| Damage gives no wrong answer, and heals | Flipped, truncated and deleted sealed files, store objects and term runs, and an outdated directory | No wrong answer; one fault, below |
| Sealing fits the heap | 512 MiB with documents of 2 MB, 600 fields, keywords of 13 KB and arrays of 20,000 values | No node failed. The search over the arrays got 429 before and after, so it compared nothing |

### Faults

| Fault | Seen in | Fix |
|---|---|---|
| A scan of time ranges threw an exception. Tails then never merged, and every region stayed `incomplete` | 4 of the first 9 histories stalled on this or the next fault | 05805b4 |
| A copy with a tail could not roll back onto its sealed files. The simulator's stand-in accepted an empty batch that the engine refused | As above | 05805b4 |
| A former leader kept its followers' retention leases, and neither sealed nor erased for 12 hours | The other 4 of them that had several regions | 05805b4 |
| Damage that an aggregation found gave 500, named another shard and never set the copy aside | The damage script | d9d486c |
| A hidden index did not notice a shorter erasure delay | 1 history | c6c5d4b |
| Two successive primaries compacted to one point, and stored a summary that depended on their segments. `/_erasure` then listed erased copies for good | All 4 histories with full disks | cfa9ef4 |

The first guess for the last fault was the term directory's need for free space, but 611 MB were free. Sealed files of equal point and size with different
checksums showed the cause. Three scripts that killed a compacting primary did not reproduce it.

### Runs

| Commit | Runs | With a report | Acknowledged events | Replays answered with 409 | Answered reads | Lookups |
|---|---|---|---|---|---|---|
| 0e62dd8 to 4b26360 | 26 | 16 | 7,032,868 | 1,602,215 | 233,275 | 60,952 |
| 34b6484 | 6 | 2 | 2,428,350 | 558,312 | 51,611 | 12,971 |
| e9b0edb, which keeps every tombstone | 5 | 0 | 1,403,205 | 305,018 | 36,408 | 9,739 |

No run lost an acknowledged write outside the manual's limits, or ended with a duplicate or with different copies. Five stalled before their final comparison.
The runs on e9b0edb had no damaged files, full disks or wrong clocks. Neither fault of 34b6484 was fixed by then.

| Fault | Effect |
|---|---|
| `_repair` skips the hidden index of a merge | A sole leader node had lost its log. The hidden shards stayed quarantined, with red health and `incomplete` reads. A script reproduces it on e9b0edb, and passes since `_repair` also resolves hidden indices |
| A search read a hot segment that was zeroed after its first use, as in the fourth check | One answer lacked four documents, 0.8 s after the damage. The next such search, 4.5 s later, was right |

Three checks were narrowed after a report that the manual or the released code explains.

| Report | Now permitted |
|---|---|
| An event that two leaders had stored was visible after a delete of one copy | Only in an `incomplete` read |
| `/_failover/writable` was 200 while one stream's shard was quarantined and health was red | Only after damage to a majority, and if other writes succeed meanwhile |
| A stopping node of e5a97df caused a 500 | Only that error, before the upgrade has ended |

One report remains unchanged: at a load average of 200, a switchover took 20 s while its successor rebuilt stale shards. It succeeded, and writes continued. At a similar load, 1,300 conflict
entries of 1 MB outlasted a script's 40 s after their documents' deletion; on a later commit they did not.

### Changed tests

| Change | Verdict |
|---|---|
| The simulator excuses a write that a purge has passed | It excused every such write, and hid a mutant. Since 66c3bcf and 05805b4 an acknowledged one needs a restore or an accepted loss, and an id's last write needs a conflict entry |
| It excuses a conflict entry whose delete was purged in a tail | It had no condition either. Now it needs a restore, or a run that is longer than the lease period. That is still wider than a lease that did expire |
| Simulated upgrades never compacted | Fixed by 05805b4 |
| The mutant that ignores a holder's purged deletes was dropped | `PurgeMergeTest` covers the rule directly |
| `WriteBalanceTest` allows a node 1.3 to 1.6 times the mean load, instead of 1.3 | Weaker, as the measured cost of placement groups. The first version allowed 1.75 |
| `PlacementTest` spreads plain indices instead of streams | Follows the design, in which streams share replica sets |
| `RollingUpgradeTest` sends rollovers to the current leader | As strict |
| `UpdateBulkTest` retries a 429 while it loads, and then flushes | Its assertions are unchanged, but the updates no longer begin on a full tail |
| The rest | Additions, new signatures, or expectations that follow a documented change |

### Not checked

Power loss during a compaction, versioned buckets, TLS, shards of more than a few hundred megabytes, the default delays of hours, and the expiry of a dead reader's pin.
The scan finds text, so it would miss a packed number or a hash in the term directory. No region had more than four nodes, so placement groups had little to choose from.
