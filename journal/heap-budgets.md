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

## What remains

- A search learns its size while it runs, so it is refused when it outgrows the budget, which can be many seconds after it arrived.
  Extrapolating from the first items or shards was rejected: a wrong guess would refuse a valid request at every retry.
- Bodies of 60 MB are single arrays. On a 1 GiB heap G1 often needs a full collection to place one, which pauses every request.
- The catalog is in no budget. Templates may total 128 MiB, and the number of indices and distinct mappings has no limit by heap size.
- The last ten-minute run (seed 2, load average near 100, before the change of the column estimate) did not pass. The node stayed up, gave no
  500 and answered all 13,825 probe searches, but a `_forcemerge` of all indices exceeded the test's 120 s. It refused 22% of the probe writes.
  Refusals took 7 ms at the median and 8.9 s at p99.
