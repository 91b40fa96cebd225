# One console for all regions

The console must show every region's lag and throughput, but a page is served by one node.

| Option | Problem |
|---|---|
| The browser calls each region | Needs CORS, which nodes refuse; HTTP addresses that the metadata lacks; and a route from the browser to each region |
| Derive rates from `_ccr/stats` and `_cat/indices` | Local only, and about 250 bytes per shard and poll: an estimated 6 MB at 25,000 shards |
| Nodes exchange a fixed-size summary over the transport | Two more transport actions; chosen |

Each node computes its own rate from per-shard differences. A difference of region-wide sums would jump whenever a primary
moves, an index is deleted or a node does not answer. The price is that a new primary's first interval is not counted.

The page is plain JavaScript modules with an SVG chart, so the build needs no Node.js. Screenshots taken during a paused
follower, an emptied disk and the loss of home showed three defects that the browser test's assertions would not have: all
costs rounded to 0.0000; at phone width the source column was off screen; and after the failover the region card looked
healthy although its indices were incomplete.

## The panels

| Panel | Shows | Source | Refresh |
|---|---|---|---|
| Regions and charts | Who leads; throughput and lag of every region, for up to 10 minutes since the page opened | `_regions` | 2 s |
| Search | The 50 newest hits of a `query_string` query whose terms must all match, in all streams by default, with their freshness | `_search` | |
| Streams, Copies | Health, or whether following is paused, stale or over 5 s behind; the selected stream's copies and checkpoints | `_data_stream`, `_ccr/stats`, `_checkpoints` | 10 s |
| Recoveries | Progress of downloads from the object store | `_cat/recovery` | 2 s |
| Traffic | Bytes and cost per link; the tooltip splits a link by purpose | `_traffic` | 5 s |
| Nodes | State, heap and disk | `_cat/nodes` | 5 s |

All but the first describe the cluster that serves the page. A table shows at most 500 rows. A hidden tab sends no requests. `_regions` asks each remote cluster through up to three seed nodes, and its rate omits the first interval of a new or moved primary.
