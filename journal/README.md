# Design journal

Each entry records one decision: the problem, the options with their numbers, what failed, and the choice. Entries describe the code of their time.
The [manual](../README.md#manual) describes today's.

[`bugs/`](bugs/) has one file for each bug that lost data or gave a wrong answer. `grep -lE '^Status: (open|suspected)' journal/bugs/*` lists the unfixed ones.

## Writes and replication

| Entry | Subject |
|---|---|
| [replication-protocol](replication-protocol.md) | Majority replication without control entries |
| [write-ahead-log](write-ahead-log.md) | The cost of a sync, and recognizing corruption |
| [record-codec](record-codec.md) | One encoding for the log, the network and the disk |
| [bulk-path](bulk-path.md) | The CPU time of a bulk on its coordinating node |
| [short-tails](short-tails.md) | ZGC, thread priorities and hops against the slowest acknowledgements |
| [write-latency](write-latency.md) | Batching, hops and hand-offs |
| [retry-deduplication](retry-deduplication.md) | Finding an internally retried write in the log |
| [replayed-events](replayed-events.md) | Storing a replayed event once |
| [id-checks](id-checks.md) | The cost of checking client ids in earlier generations |
| [unlogged-acknowledgements](unlogged-acknowledgements.md) | No-ops, 409s and gets, which log no record |
| [write-forwarding](write-forwarding.md) | Writes that reach a follower |
| [request-leases](request-leases.md) | Why no request runs after its 503 |

## Following and the network

| Entry | Subject |
|---|---|
| [freshness](freshness.md) | Bounding staleness without synchronized clocks |
| [checkpoint-tokens](checkpoint-tokens.md) | Tokens of absent indices |
| [retention-leases](retention-leases.md) | Keeping history for a paused follower |
| [promotion-leases](promotion-leases.md) | What a new leader keeps for members that have no lease yet |
| [transport](transport.md) | Connections, compression, failure detection and reconnect storms |
| [one-slow-node](one-slow-node.md) | Freshness, packing delays and hedges while one node is slow |
| [packed-frames](packed-frames.md) | Fewer bytes between zones and regions |
| [lossy-links](lossy-links.md) | Following over a link that loses packets |
| [indexing-per-region](indexing-per-region.md) | Whether every copy indexes, or one per region |

## Failover and merges

| Entry | Subject |
|---|---|
| [region-failover](region-failover.md) | Electing a region |
| [long-transactions](long-transactions.md) | Keeping leases and won elections while a starved controller runs a long transaction |
| [yielding-leader](yielding-leader.md) | When a leader that cannot write gives way, and how that is kept from repeating |
| [frozen-generations](frozen-generations.md) | Failovers and boots that skip unchanged generations, and their encoded entries |
| [takeover](takeover.md) | What a promotion and the former leader's return cost the data nodes |
| [takeover-under-load](takeover-under-load.md) | Throttling an overload of searches, and deferring background work during a takeover |
| [short-boot-wait](short-boot-wait.md) | Ending the wait after a boot once no member knows of a rival |
| [reads-without-controllers](reads-without-controllers.md) | Which reads a node without the catalog lease answers, and when it refuses the others |
| [forgetful-clusters](forgetful-clusters.md) | Leadership when a whole cluster can be restored |
| [merge-by-origin](merge-by-origin.md) | Merging tails by origin |
| [tail-recovery](tail-recovery.md) | The design that it replaced |
| [event-model](event-model.md) | One model for events that two leaders took |
| [duplicate-removal](duplicate-removal.md) | Which generations a new leader checks for duplicates |
| [catalog-merge](catalog-merge.md) | Merging catalogs |
| [retention-holds](retention-holds.md) | Why a merge never starts a deletion |

## Controllers and placement

| Entry | Subject |
|---|---|
| [metadata-log](metadata-log.md) | The Raft log of the metadata |
| [raft-files](raft-files.md) | Torn entries, fsyncs and evidence of damage in the Raft files |
| [metadata-size](metadata-size.md) | Large catalogs and shared mappings |
| [controller-membership](controller-membership.md) | Controllers that move, grow and restart |
| [placement-groups](placement-groups.md) | Bounding the primaries that a bulk contacts |
| [slow-nodes](slow-nodes.md) | Moving roles away from slow nodes |
| [primary-selection](primary-selection.md) | Selecting primaries by speed and steal |
| [group-commit](group-commit.md) | The roofline of a primary, the rate per set, and grouped requests |
| [inline-turns](inline-turns.md) | Fewer wake-ups and log frames on the way to an acknowledgement, the priority of validation, and what the fixes after 0.4.0 cost there |
| [cold-primaries](cold-primaries.md) | What a new primary costs, its warm-up, restarted nodes, and which handovers pay |
| [silent-nodes](silent-nodes.md) | Silent primaries and failed links |
| [search-scaling](search-scaling.md) | Search replicas for the shards of busy nodes |
| [bursts](bursts.md) | Relieving an overloaded placement group within seconds |
| [placement](placement.md) | Placing shards without scanning them |
| [running-time](running-time.md) | Ages that no wall clock can change |

## Storage

| Entry | Subject |
|---|---|
| [segment-format](segment-format.md) | Lucene's codec or an own format |
| [page-pool](page-pool.md) | Verifying a page once, and evicting without tracking readers |
| [omitted-columns](omitted-columns.md) | Backups that write only the history, and why they download no merged segments |
| [value-plans](value-plans.md) | Indexing values without producing their text |
| [memory-tail](memory-tail.md) | Searching unflushed operations |
| [flush-and-merge-policy](flush-and-merge-policy.md) | Flush size, merge policy and idle shards |
| [catch-up-indexing](catch-up-indexing.md) | Who indexes a backlog |
| [compaction-engine](compaction-engine.md) | Compacting a copy's history |
| [compaction-scheduling](compaction-scheduling.md) | When and where history is compacted |
| [sealed-segments](sealed-segments.md) | The sealed file |
| [search-indexes](search-indexes.md) | Value orders, impacts and whole columns |
| [values-stored-once](values-stored-once.md) | Omitting wide columns, and pooling sealed arrays |
| [sealing-on-backups](sealing-on-backups.md) | Keeping sealing away from writes, and its fixed cost |
| [sealing-cpu](sealing-cpu.md) | Sealing from templates, and proving rows by the leader's digest |
| [row-blocks](row-blocks.md) | Sources in sealed files |
| [cold-hot-segments](cold-hot-segments.md) | Unsealed files beyond the page cache |
| [cold-reads](cold-reads.md) | Reads that miss the page cache |
| [object-store](object-store.md) | Commits and garbage collection in the store |
| [transfer-pacing](transfer-pacing.md) | Keeping uploads and downloads from delaying replication |
| [undelete-and-restores](undelete-and-restores.md) | Undoing a deletion |
| [snapshot-repositories](snapshot-repositories.md) | Backups without a stop |

## Search

| Entry | Subject |
|---|---|
| [search-execution](search-execution.md) | Batches over columns |
| [deterministic-results](deterministic-results.md) | Results that depend on the checkpoint alone |
| [read-coordination](read-coordination.md) | Choosing copies, and surviving slow ones |
| [block-engine](block-engine.md) | Bit sets, flat aggregations, slices and the result cache |
| [fresh-shapes](fresh-shapes.md) | Speed on query shapes that nobody tuned |
| [column-sketches](column-sketches.md) | Dense filters and top hits on sorted segments |
| [shedding-reads](shedding-reads.md) | When a node refuses reads, and how they move to less loaded copies |
| [search-cpu](search-cpu.md) | Where the benchmark's searches spend their CPU time |
| [first-searches-after-a-seal](first-searches-after-a-seal.md) | Cold code and the compilers |
| [search-scheduling](search-scheduling.md) | Cheap searches beside expensive ones |
| [field-resolution](field-resolution.md) | Generations with different mappings |
| [term-directory](term-directory.md) | Finding the shards that hold a value |
| [shard-positions](shard-positions.md) | Old generations as bits, budgets for repeated reads, and overloaded searches |
| [shard-sets](shard-sets.md) | No work for a shard that a search excludes |

## API and clients

| Entry | Subject |
|---|---|
| [client-compatibility](client-compatibility.md) | What clients send and expect by default |
| [migration-features](migration-features.md) | Component templates, aliases, addresses and highlighting |
| [template-types](template-types.md) | The field types of ECS |
| [write-aliases](write-aliases.md) | Writes through an alias |
| [names-in-writes-and-merges](names-in-writes-and-merges.md) | Who resolves a name, and how aliases merge |
| [composite](composite.md) | Paged buckets, pipelines and their scripts |
| [diagnostics](diagnostics.md) | Follower lag on the leader, tasks and the slow log |
| [external-versions](external-versions.md) | Redelivered records, also across a failover |
| [operation-sets](operation-sets.md) | Joining external versions by the acknowledged version of each operation |
| [name-expressions](name-expressions.md) | Name expressions and atomic catalog requests |
| [date-formats](date-formats.md) | Correcting date parsing without changing logged records |
| [rsyslog-behind-a-proxy](rsyslog-behind-a-proxy.md) | Retries of a shipper that ignores the status |
| [key-leases](key-leases.md) | Revoking an API key in every region |
| [security](security.md) | Credentials and certificates |
| [console](console.md) | One console for all regions |

## Damage, overload and upgrades

| Entry | Subject |
|---|---|
| [damage](damage.md) | One owner for damaged copies |
| [acknowledged-ends](acknowledged-ends.md) | Telling a volume snapshot from a power loss |
| [full-disk](full-disk.md) | Waiting out a full disk |
| [stalled-disks](stalled-disks.md) | A disk that hangs |
| [overload](overload.md) | Refusing work before it exhausts the heap |
| [heap-budgets](heap-budgets.md) | One set of heap budgets |
| [compilation-budget](compilation-budget.md) | The time and heap of compiling a search |
| [sustained-overload](sustained-overload.md) | Three times the capacity for five minutes |
| [upgrades](upgrades.md) | Feature levels, and the commit of each release |

## Limits of the design

| Entry | Subject |
|---|---|
| [stated-exceptions](stated-exceptions.md) | The exceptions to the promises, one by one |
| [exactly-once-limits](exactly-once-limits.md) | What "stored once" and "survives" cannot cover |
| [erasure-limits](erasure-limits.md) | What erasure and the bucket cannot promise |
| [limits-of-index-identity](limits-of-index-identity.md) | Unfollowed, local and merged indices |

## Performance

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | The first complete run, and each gain since |
| [opensearch-comparison](opensearch-comparison.md) | OpenSearch on the same job |
| [cost-of-safety-rules](cost-of-safety-rules.md) | What the failover, damage and memory rules cost |
| [young-and-idle-jvms](young-and-idle-jvms.md) | The ahead-of-time cache, and what wakes an idle node |
| [steady-state](steady-state.md) | The main job's CPU over a generation's whole life, and what is left |
| [jvm-options](jvm-options.md) | Collection pauses and recompilation |
| [earlier-measurements](earlier-measurements.md) | The figures of earlier commits |
| [scale](scale.md) | Runs on separate machines |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, beside the hardware's limits |
| [idle-copies](idle-copies.md) | What thousands of idle copies cost the replication loop when a zone fails and returns |
| [idle-shards](idle-shards.md) | What frozen shards cost the controller, the store's maintenance and idle nodes |
| [state-distribution](state-distribution.md) | Large changes of the cluster state on many nodes |
| [cost-of-the-fixes-after-0.4.0](cost-of-the-fixes-after-0.4.0.md) | The main job against 0.4.0, and the new waits |
| [benchmark-oracle](benchmark-oracle.md) | Checking every answer without slowing the load |
| [link-emulator](link-emulator.md) | Zones and regions on one machine |

## Tests and code structure

| Entry | Subject |
|---|---|
| [simulation](simulation.md) | The simulator's design, findings and sweeps |
| [open-failover-faults](open-failover-faults.md) | What it finds with restores of whole regions |
| [fault-harness](fault-harness.md) | Checking the promises on real processes |
| [failure-scenarios](failure-scenarios.md) | Which test covers which known failure |
| [fuzzing](fuzzing.md) | Fuzzing decoders and requests |
| [manual-procedures-under-load](manual-procedures-under-load.md) | The runbooks under load |
| [audit](audit.md) | A model's independent check of the promises |
| [recorded-check](recorded-check.md) | The rules that changed when two checkers of recorded requests became one |
| [promises](promises.md) | The promises of 0.4.0, and a second independent check of them |
| [leads-after-0.4.0](leads-after-0.4.0.md) | Untested leads, partial fixes and gaps in the checks |
| [test-time](test-time.md) | Running all tests from one queue |
| [package-structure](package-structure.md) | Splitting the largest packages |
| [manual](manual.md) | What the manual keeps, the changelog, the link check and third-party notices |

Models that had not written them reviewed the changes to checks: [in general](review-of-changed-checks.md), [the checkers' corrections](review-of-checker-corrections.md), and those of [boots](review-of-boot-checks.md),
[local data](review-of-local-data-checks.md), [restores](review-of-restore-checks.md), [retention](review-of-retention-checks.md), [freezing and versions](review-of-freeze-and-version-checks.md), [the deletion of the levels below 3](review-of-checks-after-level-3.md), [merges](review-of-merge-checks.md), [snapshots and leases](review-of-snapshot-and-lease-checks.md), [request leases and Raft files](review-of-lease-and-raft-checks.md), [the integrated fixes](review-of-checks-after-integration.md), [the speed work](review-of-checks-after-the-speed-work.md), [heap budgets, clients and accepted losses](review-of-budget-and-client-checks.md), [the remaining limits](review-of-limits.md), [takeovers and the recorded check](review-of-failover-checks.md), [the checks after the takeover fixes](review-of-checks-after-the-takeover-fixes.md), and [those that came later](review-of-late-checks.md).
