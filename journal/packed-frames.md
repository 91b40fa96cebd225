# Packed frames

The format is in `docs/formats-packing.md`.

## Problem

An event crosses a zone or region boundary eight times as a record of about 35 B, and two thirds of the events are forwarded as JSON first.
That was 319 B. A record uses fixed-width fields and no other event, because a search reads it at a random position. The network needs
neither property. An [earlier attempt](write-latency.md) transposed each frame into byte columns for zstd. It reached 28 B on two crossings,
and was reverted.

## Options

The totals are calculated, with 41 B of forwarding and 35 B for an unpacked crossing. The goal was 260 B.

| Option | Total, B | Verdict |
|---|---|---|
| Bit-packed columns within each frame, on six crossings | 273 | Misses the goal, and needs frames of thousands of events |
| The row blocks of sealed files | | They restore sources, but a copy needs the exact record for its digest |
| An adaptive coder on each of the eight connections | About 230 | Packs eight times, about 25 us per event, and two of those delay acknowledgements |
| An adaptive coder per follow session, whose blocks the follower passes on | About 250 | Chosen: packs twice and unpacks six times |

The coder has a context for each variable of each field, which gives the effect of columns without transposing. Its model lasts across frames, so
small frames gain too. Only the leader needs a dictionary, and only to find the boundaries of variables. The coding is exact for any
boundaries, so the packer takes whatever dictionary is in memory, and never waits for a lock or a disk.

Passing blocks on conflicts with a lasting model: a backup needs every block since the model began. The leader therefore begins a new model at least
every 20 s, and the follower's primary sends blocks only while they cost less than the records that they replace. It recognizes records by their
bytes, so the replication protocol knows nothing of blocks. A checksum of the original frame turns any mistake into a lost frame. The simulator already
loses frames, and does not run the packing.

## Measurements

`PackingBenchmark` on one session: 33 shards, 83 events per request, 25,000 events/s and 500,000 events. Bytes include record headers. CPU is thread time
on a busy machine, over two or three passes.

| Freight events | B per event | Pack, us | Unpack, us |
|---|---|---|---|
| Records | 34.2 | | |
| Entropy coding alone | 26.4 | 1.3-1.5 | 0.7-0.8 |
| With references to 1, 2 or 4 MiB of earlier events | 24.1, 23.4, 22.6 | | |
| **With 8 MiB** | **21.7** | 2.0-2.1 | 1.1 |
| With 16 MiB | 20.9 | | |

| Other events | Records, B | Packed, B |
|---|---|---|
| HTTP logs, on which nothing was tuned | 43.9 | 34.5 |
| 2 KB of text, 50,000 events in 16 shards | 443 | 399 |

The gain of references depends on the generator, in which seven fields are constant per shipment. The packer takes the first variable of at least 17 bits as the
key, and its successor tries the next one if few events repeat it. Words of free text are passed on as raw bits.

Packing costs the whole job about 11 us per event (calculated from the table), or $100 a month at 300,000 events/s. It saves 75 B, or $1,200.

Three regions of three nodes with 400 streams at 40,000 events/s, without a rollover and before placement groups; one run each:

| Ids | Cross-zone, B | Cross-region, B | Total |
|---|---|---|---|
| Generated | 205.7 | 45.8 | 251.5 |
| Random UUIDs | 319.3 | 78.2 | 397.5 |
| Random UUIDs within the retry window after a rollover, before the last fix below | 338.0 | 79.9 | 417.9 |

At 20,000 events/s, with younger shards and 4 MiB, generated ids took 268 B.

With placement groups, and 30 measured seconds, generated ids took 253.6 B without a rollover. With a rollover halfway they took 275.8 B, which misses the
goal, and UUIDs took 441.9 B. Of the 22 B that the rollover adds, 21 cross zones. The cause was not isolated: the new shards learn their dictionaries,
and a follower's backups may get unpacked records until the leader's next model.

## Packing once for both followers

On 200 machines the packer took up to 0.3 of a primary's two cores, half of it for the second follower. The followers pull at different moments, so their
frames overlap but are never equal.

| Option | Verdict |
|---|---|
| Cut both followers' frames at the leader's tick | The frames are equal and cost no bytes, but the later follower gets up to 100 ms staler |
| **Share a channel.** Each session sends the other's last block, and packs only the records since then | Each record is packed once, in the existing format. A span has two references in place of one, about 14 B on each of six links |

By the prices above, those bytes outweigh the CPU time for spans under about 1 KB, so only sessions with spans of 1,400 B on average join another. A primary of a large cluster has 2,600 B,
and pays about 1 B per event (calculated). `FramePackingTest` shows that each block is packed once; the gain was not measured on a node.

A session joins when a peer with 90% of the same shards begins a model. It leaves when it has missed a block, or when the other's blocks cost more than they save, as while it
catches up. Restricted followers get no packed frames, and so never see another's records.

## Fewer symbols

The first format's profile was flat: finding the variables took a third of packing, the symbols and their coder two fifths, and the cache misses of the referenced document a sixth.
Each event is unpacked six times, which took 6.3 us per event in one follower. Only fewer symbols than its 55 per event could approach the floor of 3.5 us for all eight passes.

The second format has about 25. It remembers for each shard where a variable's value last came from, instead of coding that with every event, and updates a referenced row in place.

| `PackingBenchmark`, one run on a busy Intel machine | B per event | Pack, us | Unpack, us |
|---|---|---|---|
| Freight, 33 shards | 21.7 to 20.6 | 3.47 to 2.39 | 1.71 to 0.90 |
| 133 shards | 22.5 to 21.5 | 2.96 to 2.77 | 1.50 to 1.05 |
| 1,000 events/s | 33.3 to 32.9 | 5.37 to 4.23 | 2.20 to 2.25 |
| Random UUIDs | 40.6 to 39.4 | 2.89 to 2.32 | 1.50 to 0.96 |
| HTTP logs | 35.0 to 34.1 | 3.65 to 2.48 | 1.50 to 0.79 |
| 2 KB of text | 448.6 to 447.7 | Unchanged | Unchanged |

In a cluster, unpacking went from 2.0 to 1.06 us per event and copy. By the prices above, one bit per event is worth 1.3 us, which rules out most faster codings.

| Rejected | Reason |
|---|---|
| Huffman codes | At least one bit for each symbol, and most symbols carry less |
| The value's origin as a part of each symbol | About 5 bits per event |
| Keeping the first format for rolling upgrades | A second coder. Frames travel unpacked during the upgrade instead, for about 80 B per event |

## Wrong guesses

- Record headers and ids first shared one zstd stream, on the guess that a separate one was not worth its overhead. A UUID then added 18.7 B, and
  17.2 B once they were apart.
- The lengths of an operation's sections are constant, but were coded as numbers, whose low bits are raw. That was another byte per UUID (calculated).
- The first version bounded each model but not their number, and a follower that catches up has a session with every node of the leader. A node
  now has a heap limit, and asks its source to pause.

## Rows that were too narrow

A first model has rows of 64 B, and only its successor, 20 s later, had the width that the documents need. `PackedFollowingTest`, whose documents need about 200 B, sent 2.23 MB against its limit of 1.7. The first guess was
that load had made frames skip the packer, but a second run differed by under 0.1%. A model whose initial rows overflow now ends with its block, provided that its key works.

## When frames are packed

A leader packs the records of each frame that has at least 1 KiB of them, unless it lacks the CPU time. Followers that pull the same busy shards share the blocks. The follower's primary passes the packed blocks on to its backups
and search replicas, and every copy restores the logged bytes. A copy that starts late gets unpacked records for up to 20 s. A node that reaches its
heap limit for packing uses unpacked frames with one peer for five minutes, and a follower with a restricted certificate always gets them.
