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
