# The size of the metadata

## Problem

The first release assumed that equal mappings cost little, because their strings were interned and they compress well. Its scale benchmark used an 842-byte mapping, which hid three faults:

- Protobuf serializes every copy of a string. With 400 streams of 22 generations and a 45 KB mapping, a node with 92 MB of live data ran out of a 700 MB heap while it wrote its Raft snapshot, and again at every
  restart. A week of hourly generations would be 3 GB, above protobuf's limit.
- A follower's first catalog was one Raft entry, and Ratis refuses entries above 15 MiB. The follower retried forever and stayed green.
- The history of recent states was bounded by its number of entities. With 400 streams learning dynamic fields, it held 39,874 versions of indices, each with its own mapping, and filled a 1 GiB heap.

## Mappings

| Option | Outcome |
|---|---|
| Mappings as entities of their own, which indices name by hash | Not built. It needs reference counts, changes every reader of a mapping, and needs both forms in memory during an upgrade. It would save sending a known mapping once per delta. |
| References within one encoded message | Chosen. Only the codec knows of them. A snapshot of 67,200 indices with two 45 KB mappings and no placement is under 1 MB. |

The decoder reads one index at a time and interns its mapping at once. It does so for the old format too, so decoding no longer holds a copy of the mapping per index.

## Large entries

| Option | Outcome |
|---|---|
| Mirror and adopt a catalog in pages of streams | Not built. A follower would expose a catalog that no leader had, and deletions by absence, marks and freshness would each need a rule for a half-applied snapshot. `PUT /*/_mapping` would need paging of its own. |
| Split the encoded bytes | Chosen. Parts of 1 MiB are separate Raft entries or responses, and nothing is decoded before the last. It covers every kind of large change, and all stay atomic. |

The whole catalog still has to fit in memory once more while it is decoded, and the controller commits nothing else between the parts. A Raft snapshot can fall between two parts, so it stores the pending ones.

## Dynamic fields

Bounding the history by bytes was expected to fix the third fault, and did not. With 400 streams, 600 sparse fields and 512 MiB, the node still spent half of its time in full collections. A heap dump gave:

| Holder | MB |
|---|---|
| Parsed mappings of encoders, decoders and the cache | 204 |
| Column dictionaries | 69 |
| Memory tails | 54 |
| Cached Raft entries | 29 |
| History of states | 8 |

Every parsed mapping had its own JSON object and name for each field, although there were only two distinct definitions. With definitions and names shared, all 120 bulks are acknowledged on that heap.
A bulk that changes 400 mappings still takes 0.7 to 1.8 s on a loaded machine, because each change parses and logs its whole mapping.

## A week of generations on real processes

The first run of `CatalogSizeBenchmark`, with all 67,200 shards on one node, had 1.3 GB of live data and still failed, for reasons outside the metadata. Tail recovery started a virtual thread per shard, whose stacks took 336 MB, and
needed five minutes for two members. Meanwhile the leader could not vouch, so no shard was idle, each freshness probe visited all of them, and the probes queued up until followers were 141 s stale. Tail recovery now has a bounded
number of workers, and a source answers only its newest probe.

Merging the template's mapping took 57% of the controller's time in a rollover. The controller now remembers its last eight merges. Creating all generations on one node per region went from 314 s to 144 s, which is close to the
134 s that rollover pacing allows; the machine's load differed between those runs. The current figures are in [the manual](#a-week-of-generations-in-three-regions).

## A week of generations in three regions

Each distinct mapping is held once per process, and once in each snapshot and delta. Raft entries and responses above 1 MiB travel in parts
and take effect with the last part. A controller keeps recent states, from which it computes deltas, in 2% of its heap and at most 128 MiB; a reader that
is further behind gets a snapshot. [Formats](../docs/formats.md) has the layouts.

`./mvnw -pl system-tests -am test -Dtest=CatalogSizeBenchmark -Dsurefire.failIfNoSpecifiedTests=false -Dliveness.seconds=600 -Dnodes=3` builds 400 streams of 168
generations with a 45 KB mapping in a group of three regions. Every node is a process with a 4 GiB heap and two processors, each region holds one copy of the 67,200 shards, and all
shards but a few are empty. Each column is one measured run on a 32-core machine that other work kept at a load average of about 20 to 80.

| Time until | Three nodes per region | One node per region |
|---|---|---|
| A new follower has the catalog, from the start of its processes | 17 s | 12 s |
| It answers a complete read, from then | 14 s | 8 s |
| A killed and restarted leader takes a write | 41 s | 29 s |
| Reads are complete again, from then | 24 s | 36 s |
| A follower takes a write after the leader is killed | 18 s | 17 s |
| The restarted former leader answers a complete read | 80 s | 66 s |
