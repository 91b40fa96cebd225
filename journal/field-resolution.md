# Searches over generations with different mappings

## Problem

Each node compiled a search against each mapping on its own, and any error failed the search. A new write index has only its
template's fields, so every rollover broke sorts on dynamic fields until the field arrived. Dynamic mapping also picks `long` or
`float` from an hour's first value. `search_after` then rejected its own sort values, or rounded them and skipped hits. A `terms`
aggregation with `missing: 0` returned both `0` and `"0"`.

OpenSearch 3.5 is a poor model here. It omits the failing shards and answers 200, or answers 500 when bucket types differ. The lines
marked `convoy=>` in `recorded/generations.txt` are those cases.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
|---|---|
| Skip a shard before compiling if it is empty or outside the time range | Segment bounds include deleted documents, so whether a search fails would depend on merges. It also fixes no wrong value |
| Let nodes return untyped results, and resolve when merging | A node must know the other nodes' types before it reads `search_after`: `0.1` is a different position for a `float` and a `double` |
| Search, and repeat if the nodes report different types | It doubles the cost for every stream with dynamic fields |
| Resolve on the coordinator, from the catalog | Chosen |

## Design

If the target has one mapping, the coordinator only compares strings, and the request's bytes are unchanged. Otherwise it compiles the
request against the newest mapping, and against older ones only while some part is unresolved. The definitions of the fields that it
looked up travel with the request, once the feature level allows.

The catalog cannot say which generations match, so two decisions stay with the data. A mapping that cannot run the request fails it
only if a live document matches the query with the rejected clauses relaxed. Bucket keys take the type of the generations that had
matches. Both depend on the checkpoint alone.

My first plan converted bucket keys on each shard, to the widest type of the target. A `keyword` in a generation outside the time range
would then have turned current numbers into strings. Keys are converted while they are merged instead. Sort values do use the whole
target, because their type must not change from page to page.

## Evidence

`GenerationIndependenceTest` compares random streams, spread over three nodes, with one index of the same documents, one hit per page.
A quarter of the differential test's searches run on a stream whose generations lack fields or narrow them in Convoy only.

Three cheap searches over eight generations of one mapping took 27.3, 17.3 and 14.3 us of CPU in process, against 28.3, 16.7 and
14.6 us before. These are measured medians of five runs on a busy machine, where runs of one build differed by up to 40%.

## Fields that are not indexed

A query gets a 400, even with `lenient`, if it names a field with neither an index nor doc values, or a path under `enabled: false`. So does
`exists` on an object with such a field or path, or a pattern like `event.*` that selects one. `exists` ignores a multi-field whose parent it also selects,
since both have the same values. `*`, and with `lenient: true` any pattern of a text query, stands for the searchable fields alone.
A pattern like `*.id` does not look inside disabled objects, so its negation gets a 400 if it could match a path in one.
