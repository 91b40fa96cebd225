# One set of heap budgets

## Problem

Eight classes sized themselves from the heap, and their ceilings added up to about 130%. Much was in no budget at all. On a 1 GiB heap,
each of these ended the process: nine open scrolls, one `filter_path`, eight `_msearch` requests, and one `_count` over small documents
with arrays. `overload.md` has the first budgets; its rule of reserving `Content-Length` let two idle uploads refuse every write.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Shape | Flat shares that add up: every request limit would have halved | A tree. Siblings overlap, the parent bounds their sum, and the body limits stay |
| Large against small requests | Priorities, or a queue for memory | A request above 256 KiB cannot take the last sixteenth of any budget |
| `pretty`, `filter_path`, gzip | Reserve the tree. Indentation can multiply a response by 200, and a refusal after a scroll has advanced would skip a page | Transform slice by slice as the socket drains. Nothing can be refused there |
| Slow clients | A minimum rate, which would fail slow links on an idle node | Close one only if its budget refused a request since the last check |
| Pipelining | Run reads concurrently and order only the writes | One request at a time, which also bounds a connection's heap |
| A scroll's memory tails | Count them: a few scrolls would fill the budget. Flush when it opens: 400 tiny segments and fsyncs per scroll | Move the pinned view to the tail's segment, with the later documents marked deleted. Results never depend on the layout |
| Size of unbuilt columns | Log a value count, which changes the format and adds bytes. Decode every document, about 1 us on each of nine copies | Decode one small document in 64, chosen by a hash of its sequence number |
| Dictionaries | Count them as tails only: a flush does not free a writer's dictionary, so the node would flush without end | Their own budget. Writers stop defining entries at two thirds of it, which only the primary needs to know |
| An `_msearch` that outgrows its budget | Fail the remaining items, and then hold a response near the limit | Refuse the request |
| Error codes on the wire | A new field | Derive the code from the status and type, which the first release already sends and logs |

## What the soak test found

The known faults were fixed first, and the mix still ended the process within a minute. Class histograms at each full collection named
the causes, and reading the code near them found the rest.

| Finding | Fix |
|---|---|
| A bulk's action line of any length became a JSON tree, 25 times its size | A limit of 16 KiB |
| A thousand phrases of a thousand words passed the clause limit | Compiled queries are charged to the search budget |
| Each element of an array had its own binding, 64 bytes for two of source | They are shared, and validation has a budget |
| A segment of 400 fields counted as 10 KB, like one of 20 | The estimate grows with the columns |
| A mapping's `_meta` had no limit, and each shard held its tree. The node lasted six minutes | A limit on requests. The first version checked every merged mapping, which would have failed the rollovers of a stored template |
| The template cache kept 10,000 replaced versions | It keeps four |
| The shared budget was overfilled, and 93 of 15,375 small searches got 429. The first guess was the results of writes, which cannot be refused; the refusals remained. The one validation that may always run overfills it too | Each has a budget of its own |
| Wildcard searches over more segments than the budget holds unloaded each other's shards and mapped them again. With 1,929 files, the process reached the kernel's 65,530 mappings and died | A shard in use stays loaded, and a thread that maps a file first helps with a long queue of unmappings |
| A writer refused for its dictionary answered a retry with 429, although the first attempt may have been stored | The coordinator retries instead |

The first estimate charged every tail for all the fields that its shard had ever seen, which refused small bulks to 400 streams of sparse
fields. The number of columns is now bounded by the sampled documents.

## A forced merge that did not end

Two ten-minute runs failed because `_forcemerge` took over 120 s. The busy machine was blamed at first. A profile showed that the merge threads were
mostly idle, and that a background merge had waited 110 s for one shard's lock. A forced merge selected its next step from the current
deletions, so concurrent updates kept giving it work. It now covers the segments and deletions at its start.

## The catalog and wide searches

| Question | Rejected | Chosen |
|---|---|---|
| The catalog's share | A fixed one. A week of 400 streams needs 8% of 4 GiB, which most clusters would waste | Its estimate counts as memory tails, and may take three eighths of their share |
| What a full catalog refuses | Everything. Failovers need rollovers, and revoking a key makes it longer | Additions by clients, with 429 so that shippers keep their events. Templates get half of the limit |
| The segments of a wide search | Charge them to `searches`. A count over 2,000 shards of 400 fields is estimated at 360 MB, so it could never run on 1 GiB | Open the shards in batches, and fetch the best hits after each |
| A total of 91% without the state history | Smaller tails or merges, which cost CPU per event | `requests` shrinks toward 20% on large heaps. The total is 86.3% |

With batches, retention can delete a generation that a search has planned but not yet opened. It counts as empty, except around a failover.

## Late refusals

The target is a refusal within a second, and it is not met. A search learns its size while it runs, and on this node the first of 40 shards
can take ten seconds. Each row is one run of seed 2, on a node with only the first-tier compiler.

| Design | Minutes | Load average | p99 and maximum time of a 429, s | 429s after more than 1 s | Successful searches of prefix or range clauses |
|---|---|---|---|---|---|
| Refuse whichever request allocates next | 10 | 13 to 60 | 7.1, 22.6 | Not counted, of 2,610 | 58 |
| Also refuse by projection. A search older than 500 ms waits for heap, and only the largest waiter is refused | 10 | 25 to 137 | 12.1, 29.9 | 98 of 2,299 | 59 |
| Projection, and while heap is short only one search may run past 300 ms | 5 | 32 to 48 | 6.7, 26.4 | 53 of 1,803 | 11 |

Waiting assumed that most late refusals hit small searches during another request's peak. Most hit searches that need much of the budget
themselves, and waiting only delayed their refusal. It is in commit 72aa6bae. Shedding refused searches that the node could hold, and the admitted
ones were still refused late; that prototype was not committed. Only the projection remains. It judges by the first shards or `_msearch` items, and applies
only for 30 s after a real exhaustion, so that a wrong guess cannot refuse a valid request at every retry. Its gain alone was not measured.

The second run passed the test. It also refused two small searches, because a wide point in time had taken the headroom; new pins now leave it.

The final design passed ten minutes on a quiet eight-core machine at c6c5d4b. The median 429 took 3 ms, but 80 of 2,009 took over a second, with a p99 of 5.9 s.

## What remains

- Late refusals, above. They need estimates before execution for aggregations, highlighting and scrolls.
- Bodies of 60 MB are single arrays. On a 1 GiB heap G1 often needs a full collection to place one. Pauses took a sixth to a quarter of the soak test.
- Dictionaries below 128 KiB have a budget, but it is not part of the total.
- The catalog's estimate omits cached Raft entries, and [rollovers](bugs/known-33-catalog-estimate-omits-copies.md) can grow the catalog and the hosted copies past their limits.

## The shares

`HeapBudgets` divides the heap into these shares. They total less than 87% of any heap, not counting the dictionaries below 128 KiB. The rest is
for those and for the garbage collector.

| Share | Size | When it is used up |
|---|---|---|
| Memory tails | A third of the heap above 192 MiB, less the share of packed frames, and at least 13% | Flushes start at three quarters of it, replication slows at seven eighths, and then writes get 429 |
| The [catalog](../docs/limits.md#the-catalog), which counts as tails, as do hosted copies within this share | Three eighths of that | Requests that would grow it get 429 |
| Earlier cluster states, on a controller | 2%, up to 128 MiB | A reader that is further behind gets a snapshot |
| `dictionaries` of the shards that take writes. Beyond 128 KiB each, they count as tails | As the catalog, and up to 16% of a small heap | From two thirds, new text is compressed less well. Then a shard without recent writes answers 429 |
| Records that wait for the log or the index | 4%, up to 128 MiB | Writes get 429 |
| Records that wait for a majority, or that are kept for a lagging copy. This is a limit beside the shares | 4%, up to 128 MiB | From half of it, writes wait if their shard needs a voter that other shards wait for. At the limit, all writes wait until the pending ones are answered. Lagging copies are served from the index, and a follower's shards without a majority stop pulling. Should the uncommitted bytes still double, as when many shards rebuild both backups, every shard stops and writes get 429 |
| Flushes and merges | 10%, up to 1,200 MiB | They wait, and segments stay smaller |
| Decoded blocks of sealed segments | 1% to 2.5% | Blocks are evicted, and read again from the page cache or the disk |
| Verified blocks of other segments | 0.5% | Entries are evicted, and verified again |
| Open segments | 3% | Shards that no search holds are unloaded. A search holds one thread's part of the share at a time, or one shard if that is larger, so one that is wider than the share maps its files again each time |
| The [search cache](../docs/search.md#request-body) | 1%, plus 3% of the heap above 1 GiB, up to 64 MiB | Entries are evicted |
| Packed frames | 3% of the heap above 192 MiB, up to 256 MiB | Frames are sent unpacked |
| Object store transfers | 6%, up to 192 MiB | They wait |
| `prepared_writes`: the validation of large writes | 5% | They wait |
| `overflow_responses`: results of writes that fit no other budget | 1% | Writes get 429 |
| `requests` | 20% plus what the search cache leaves of 64 MiB, and at most 28% | 429 |

The budgets within `requests` overlap, and none can take all of its parent. A request that holds more than 256 KiB also leaves the
last sixteenth of each budget for bodies, searches and responses to smaller ones. The metrics `convoy_budget_used_bytes` and
`convoy_budget_limit_bytes` report each named budget.

| Budget | Share of the heap | Holds |
|---|---|---|
| `request_heads` | 3% | Long request lines and headers, and pipelined input |
| `writes` | 11/14 of `requests` | The next three |
| `write_bodies` | 12% | The bodies of writes as they arrive, and their unread results |
| `write_items` | 10% | 512 bytes for each of their items |
| `forwarded_writes` | 10% | Writes that other nodes sent to this one |
| `reads` | 12/14 of `requests` | The remaining five |
| `read_bodies` | 1% | All other bodies |
| `parsed_bodies` | 12% | Their JSON trees, 512 bytes per shard that a request addresses, and the fields of `_field_caps` |
| `searches` | 11/14 of `requests` | Compiled queries, hits, buckets, the responses within an `_msearch`, and tails that were flushed during a long search |
| `search_contexts` | 6%, up to 256 MiB | Scrolls and points in time: about 10 KB per distinct segment, and their deletions |
| `responses` | 12% | Responses until the client has read them. `pretty`, `filter_path` and gzip add nothing |

## Data per node

Idle data costs one memory mapping and 6 to 12 KB of heap per segment, and no thread or open file. The measured node was
filled by `convoy bench --streams 250 --generations 4 --preload 26000000`, flushed, killed, and restarted on four cores
with its segments evicted from the page cache. The last column assumes three copies and 80 MB per segment.

| | Measured | Extrapolated: 40 TB in 25,000 shards on 200 nodes |
|---|---|---|
| Data, copies, segments | 2.8 GB, 1,250, 1,665 | 600 GB, 375, 7,500 |
| Live heap | 42 MB; 45 MB after a search of every shard | 150 MB, plus 62 MB of [cluster state](../docs/controller.md) |
| Open files, threads | 137, 55 | The same, plus connections to other nodes |
| Memory mappings | 2,086 | 8,000; Linux allows 65,530 by default |
| Read at start | 55 MB | 250 MB, plus up to 1 GB of log |
| Start until green | 5.3 s | 7 s, plus the replay of that log |

After a start, the first search of a field reads and verifies that field's column in each segment it touches. Searching
all 1,250 shards took 2.6 s from disk and 0.4 s from the page cache.
