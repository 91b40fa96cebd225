# Every copy indexes, or one per region

## Problem

Indexing, flushing and merging on nine copies is about 30 us of the main job's 100 us per event. Six of those copies could
take their primary's segments from the region's store instead.

## The alternative

`20e805e`, with `-Dconvoy.adoptSegments=true`: a primary uploads after every flush and merge. A backup holds only its tail.
When the stored commit changes, it downloads the new files, swaps them in and applies the operations after them again. A
backup that is searched still has to index its tail, so on followers only the writing of segments is saved.

The prototype is not crash-safe once a backup has also flushed by itself, which it must do while the store is down.

## Results

The main job with 16 streams at 150,000 events/s on an otherwise idle 32-core machine; one run each, every answer right:

| Per event | Every copy | One per region |
|---|---|---|
| CPU of nodes and stores, us | 107.9 + 2.4 = 110.3 | 103.8 + 5.7 = 109.4 |
| Store traffic, B | 327 | 1,579 |
| Zone and region traffic, B | 294 | 294 |
| p99 acknowledgement, search, visibility, ms | 34, 9.6, 295 | 44, 13.6, 310 |

Two regions of three nodes on four shared cores, three shards, 20,000 events/s; three runs each. CPU excludes the JIT
compiler. Then a node with one primary was killed:

| | Every copy | One per region |
|---|---|---|
| CPU per event, us | 66.4, 74.9, 67.1 | 57.7, 75.6, 73.7 |
| Slowest acknowledgement of the run, ms | 249, 315, 230 | 446, 347, 652 |

The first pair suggested a gain of 13%, which no other run confirmed. Failover stays under a second, since a backup holds
every operation. It was slower in each pair; the cause was not isolated.

## Price

Calculated for a billion events in three regions, at $0.04 per core hour, $5 per million puts or lists and $0.40 per million gets:

| | Every copy | One per region |
|---|---|---|
| Requests | $0.80: an average shard uploads 14 times in its hour, about 120 chunks in all | $2.00: a list, a manifest, a chunk and six gets per flush or merge |
| Store bytes, free within a region | $0 | $0 |
| The same at the cross-zone price of $0.02 per GB | $6.50 | $32 |
| CPU | $1.23 | $1.22 |

## Decision

Every copy indexes. The alternative saved no CPU: the stores used most of the 4 us that the nodes saved. It multiplies
the requests, and puts the store and the controllers on the path that frees a backup's heap and log.
