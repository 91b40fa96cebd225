# Search replicas for the shards of busy nodes

## Problem

On followers of 60 machines with two cores, 36 held copies. The three nodes of the replica set with the hottest streams had no idle CPU for minutes, while 24 nodes were at 9%. The search p99 was
3-15 s, and staleness reached 30 s. The search threads of one of the three took 0.06 cores at first and 0.66 four minutes later, at a constant rate of searches, against 0.04 on the median node
with copies at the start. Its transport threads stayed at 0.15-0.3. So the cost grew with the write shards, which the searches of the last minutes read in full.

## Options

| Option | Outcome |
|---|---|
| Place a follower's sets by search load | Exists already, but acts only at a rollover, and cannot divide a set. The hot set had nodes of its own |
| Give followers more shards than the leader | A follower's shard is a prefix of one leader shard |
| More sets on the leader | Divides the events to scan, but every search then asks every set, and home would have to know the followers' load |
| Read from the other zones | Their copies are as busy, and the bytes cost money |
| Replicas of the whole stream | A week of the hottest stream is 27 billion events (calculated) |
| **Replicas of the hot write shards, on idle nodes of the same zone** | Chosen. Each costs one download from the regional store, and the indexing of its shard |

## Limits

A search that a replica answers still asks the voter for the older generations, so the voter keeps its transport cost, and the coordinator sends one more request. Shards are ranked by their count of searches, so a
few heavy searches a second add no replica.

## The thresholds

A node that uses 65% of its CPU gives its most searched shards a search replica on the idlest node of its zone, if that uses under 0.6 times as much. Such a shard belongs to a write index or a plain index, and
has 20 searches a second and 5% of the node's. One relief takes such shards until they have 60% of its searches ([why](shedding-reads.md#search-replicas)). A node gets one such relief in 15 s, and a shard at most four replicas in a zone. The next generation inherits them.

A replica is removed after ten minutes in which it was hardly searched, or no copy in its zone was on a node above 40%. A rolled-over generation keeps it for about an hour.
