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
- The catalog's estimate omits hosted copies, parsed mappings and cached Raft entries. A full catalog of 13 MB and 1,168 shards raised the live heap of a
  256 MiB node by 42 MiB. Rollovers can grow the catalog past its limit.
