# The promises of 0.4.0, and their checks

A model that wrote none of the product listed these promises from the brief and the manual, and checked them on real processes. No person reviewed the list.
It follows the [first check](audit.md). "Not checked" means by this check; the test suite and the simulator cover most of those rows.
The exceptions that the README and the manual state are not repeated.

| Letter | Program, in `system-tests` | Planted errors that it rejected |
|---|---|---|
| A | `history/check_answers.py`, which this check added | 18 of 18: lost and unexpected writes and deletes, and missing hits |
| L | `history/check_linearizability.py`, and `check_rolling_upgrade.py` | 140 of 140, and none of 20 controls |
| H | `cases/history/history_check.py` | 22 of 22 |
| G | `history/check_generations.py` | One bulk that was acknowledged but never sent |
| S | `history/check_snapshots.py` | The same |
| C | `history/check_split_catalog.py`, `check_split_retention.py` and `check_mapping_conflicts.py` | None was planted |
| P | A probe without faults, which is not in the tree | None was planted |

## Promises

| Source | Promise | Check | Result |
|---|---|---|---|
| Brief | An acknowledged write survives killed, paused and isolated nodes, and any failover in its cluster | A, L, H, G | Held |
| | It is fsynced on a majority | | Not checked: a killed process keeps its page cache |
| | A follower shard is a gap-free, duplicate-free prefix | H | Held |
| | A follower's stream has one write index and the leader's order | H | Held with few streams. 400 at once: not checked |
| | A follower takes writes within a minute of a dark leader, and at once after its promotion | A, L, G | Held: under 27 s in the 50 failovers that were timed |
| | A copy from the object store gives the leader's hits, scores and aggregations | A | Held, also with search replicas |
| | A follower whose history is gone refuses fresh reads, and rebuilds without a gap | A, L, G | Held, with leases of 8 and 10 s |
| Writes | A write that gets a 4xx is not stored, and no search sees an uncommitted one | L, H | Held |
| | Writes, gets and conditional writes to one id are linearizable, and a bulk's items run in order | L | Held |
| | An event without an id is stored once per request; a replayed one once, across rollovers, failovers and restores | A, H, G | Held |
| | The highest external version wins, also over tombstones, compactions, merges and restores | A; P with unversioned writes | Held |
| | A write to an alias reaches its write index, through any region and after a restore | A | Held. A swap of the write index: not checked |
| | `_delete_by_query` deletes every earlier match, or gets 503 | L, H | Held |
| | A node that returns with an old or empty disk loses nothing, and catches up before it answers | A, G | Held |
| | A stopping node answers no 500 | A, L, H | Held |
| Reads | `max_staleness`, `staleness_ms`, `min_checkpoint`, `refresh` and realtime gets are as fresh as they say | A, L, H, G | Held |
| | `lag_millis` bounds the lag, and equal checkpoints have equal digests | H | Held |
| | A scroll is one snapshot | L | Held. A point in time: not checked |
| | Caches, the term directory, value orders, sealing and omitted columns change no answer | A, G | Held for filters, sorts, `terms`, histograms, `stats` and `cardinality`. Other queries and aggregations: not checked |
| | Freezing changes no answer, and a frozen generation takes updates, deletes and replays | A, L, G | Held |
| | `scaled_float`, `half_float`, `wildcard`, `match_only_text`, `flattened`, `constant_keyword`, field aliases and normalizers match as mapped | A; P for `date_nanos` and mapping updates | Held |
| | Answers equal OpenSearch's, apart from the listed differences; dates, dynamic fields and `_source` bytes | | Not checked |
| Failover | In a group, two leaders never acknowledge at once, and repeat no id or term | H | Held |
| | Reads are `incomplete` until a former leader's tail is merged, and then have its writes | A, L, H, G | Held, also without a group and with a crash during the merge |
| | A merged document is as if the operations had run in origin order | L, H | Held |
| | A switchover loses and reorders no write | A, L, G | Held |
| | After the restore of a leader or follower, from a volume snapshot or a file copy, the members return every write | A, L, G | Held |
| | A displaced version goes to `convoy-conflicts`; forced promotions; a region that is rebuilt empty | | Not checked |
| Catalog | A merge keeps both leaders' indices and documents, revives no deleted one, and shortens no retention | C | Held |
| | A merge of conflicting mappings keeps each document, and all copies answer alike | C | Held for 462 pairs of types |
| | In a group, an acknowledged change of a setting is on a majority of the clusters | A script | **Violated** while a member lacked the group: [alias-2](bugs/alias-2-member-without-group-counts-as-holder.md), since fixed |
| | Requests are atomic; unfollowing and joining | | Not checked |
| Undelete, snapshots | A `SUCCESS` snapshot has every earlier write, also on a follower; a deleted one leaves no object | S | Held |
| | A restore keeps documents, ids, versions and aliases, also as the tail of an isolated leader, and for an index of 0.3.0 | A, S | Held |
| | Snapshot policies, a restore into another cluster, and undelete without a store | | Not checked |
| Upgrade | Nodes and regions of 0.3.0 upgrade in any order under load, and the level then rises | A, L | Held |
| | An old node is then refused; upgrades with a stop | | Not checked |
| Store | Writes and searches continue while the store is down | A, L, S | Held |
| Others | Rollover conditions, retention and holds; erasure deadlines; damage, repairs and full disks; controller repairs; clocks; limits and overload; security; clients | | Not checked |

## Runs

Each run took 1 to 13 minutes, and up to three shared eight cores. A and L took the restores with `--faults restore_region restore_node erase_node`.
The upgrades started from 43a9ebe2.

| Commit | Runs, as regions x nodes |
|---|---|
| 10fdf433 | A: 1x1, 3x1, 3x3, and 3x3 with an upgrade. L: 1x3, and twice 3x1. G: 3x3. S: 3x1 |
| f52554a1 | A: 3x1, and 1x4 |
| 87b1eabf | A: 2x1, and 3x1 with an upgrade. L: 3x3 with an upgrade. H: 3x1 |
| f8725d3b | A: 3x3. L: 3x1. G: 3x3. C: each once |
| a472b6b9 | A: 3x1, with leaders restored while a follower rebuilds. S: 2x3 |
| f0ed6681 | A: 3x3 with an upgrade. L: 3x3. G: 3x1. H: 3x1 |
| e08524c7 | A: 1x4. S: 3x1. P: 3,423 random searches over shards of 300,000 documents gave the answers of 10fdf433 |
| 775c5891, the last change of code | A: 3x3 with two restored regions, and 3x1 with an upgrade. L: 3x1 with an upgrade and two restored regions. The three ran side by side, for about eight minutes |

Three further runs of A ended early, for the second and third causes below. The records of two were checked up to that point, and were valid.

## What the runs turned up

No recorded history had a lost write or a wrong answer. The script of alias-2 came from that bug's description.

| Symptom | Cause |
|---|---|
| L rejected a record in which a deleted event returned | The checker was wrong. A `noop` update had reached the next leader and its response was lost. The manual says that such an update outlives a delete in a tail, but the checker ignored every `noop` with an unknown outcome. It now does so only while no tail is outstanding |
| A's bulks of 4,500 items were not answered for 180 s | The client sent them again after each 1 s timeout, while the primary still ran the earlier attempts. Its timeout now grows with the bulk. In a probe, a write with an external version to a compacted shard took 135 to 340 us of CPU, and one without took 20 to 40 us |
| Shards were yellow for over 120 s on four nodes | A new search replica waits while its only possible node is impaired, which lasts about 150 s after a second throttling |
| `check_mapping_conflicts.py` ended with a setup error | A `flattened` field has refused an empty key since 0bc69046, and nobody had run the program since |
