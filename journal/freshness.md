# Freshness without synchronized clocks or per-shard traffic

## Problem

`max_staleness=2s` promises every write acknowledged more than 2 s ago. Equal checkpoints do not prove
that: a follower that is cut off still matches the last checkpoint it heard (Elasticsearch issue 89991).
The proof has to pass through up to three hops, and an idle shard may cause no traffic.

## Options

| Option | Cost |
|---|---|
| Ask the leader on each read | 80-140 ms per search |
| Wall-clock timestamps in the log | Wrong by the clock skew, and idle shards need filler records |
| A heartbeat per shard | 25,000 shards x 8 subscriptions x 10/s = 2 million messages/s |
| **One probe per node pair** | About 60 bytes each way per 100 ms, whatever the shard count |

## The design

The receiver sends its own monotonic time. The source first sends every changed committed end, then
returns that time minus the age of its own knowledge. Only durations cross between clocks. A primary's
knowledge dates from the last time that a majority echoed while subscribed in its term, and only counts
under the region's write lease.

Ages differ by shard, because shards have different voters. One answer carries the worst age. A shard
more than 700 ms older than the freshest is switched off with a message of its own, so that one
leaderless shard does not age the rest.

A time counts once the copy has applied the end that came with it. The copy keeps the oldest unreached
mark and drops newer ones: a copy that always lags a little would otherwise never reach any.

A new backing index has nobody's word for one round trip, which would fail fresh reads at every
rollover. It starts with the freshness of the last catalog that lacked it, since no write to it can be
older than that.

The probe is also the pull: followers get committed records only in answer to one, which batches 100 ms
of every shard into one frame and one fsync.
