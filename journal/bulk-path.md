# The bulk path on the coordinating node

## Problem

The main job may spend 100 us of CPU per event on nine copies. The node that receives a bulk does no indexing, so its
goal was 3 us. With 400 Zipf streams, a bulk of 1,000 touches about 250 shards, so anything done per shard is done almost
per event. Two thirds of the events then cross a zone to reach their primary.

## Design

- The coordinator never parses a source. It finds line ends, reads the action line, and hands on ranges of the request
  buffer. Only the primary parses JSON.
- One message per node carries all of that node's shards. Writes for local primaries are not encoded at all.
- Sources are contiguous after a binary header, to keep varints out of the compressor's matches. This was reasoned, not
  compared with an interleaved layout.
- A result that equals the previous one with the next sequence number is one byte. Generated ids are not sent: the
  coordinator derives them from the shard, term and sequence number.
- Events without an id go to one shard of their index in runs of 256, starting at a random shard. Hashing each one
  would multiply the shard requests by the shard count.

## Measurements

One thread ran the real parser, coordinator, codec and response formatter on 100,000 freight events (376 B each, 400
streams, three nodes), with primaries that answer at once. Figures are thread CPU in ns per event, the range of three
rounds after nine of warm-up, on a shared 32-core machine with a load average of 22. Sockets are not included.

| Step | Bulks of 1,000 | Bulks of 10 |
|---|---|---|
| Copy the body | 60-90 | 190-230 |
| Split lines and read actions | 380-390 | 350-390 |
| Resolve, route, track attempts | 870-950 | 1,470-1,650 |
| Encode for forwarding, if every event is forwarded | 200-240 | 340-350 |
| Response codec, both ends | 40-45 | 270-280 |
| JSON response, with a generator | 800-830 | 610-680 |
| zstd level 1, compress / decompress | 1,020-1,050 / 410-430 | 2,700-2,880 / 1,300-1,370 |
| Forwarded request / response, bytes | 62.3 / 1.2 | 169 / 11 |

The second column overstates each step, because the timer is read about 25 times per bulk. The byte counts are for
stateless compression; [transport.md](transport.md) covers what the connections do beyond that.

Two hand-written parts were compared with the library, alternately in one process:

| Part | Library | Hand-written | Kept |
|---|---|---|---|
| Action line | 770-880 for Jackson, besides splitting | 380-390, splitting included | The scanner, for `_index` and `_id` in plain ASCII; Jackson for every other line. A fuzz test compares them |
| Response (load average 52) | 860-960 for `JsonGenerator` | 520-610 for appended fragments | Fragments; Jackson still escapes strings |

The Jackson figure is for the fallback as written, which reads a line twice so that it knows the type of a malformed
action. A single streaming pass would be cheaper, and was not measured.

The sum is about 2.0 us per event, and 2.7 us with the compression of the two thirds that are forwarded. In a flight
recording of one node taking 118,000 events/s into 16 streams, HTTP threads had 19% of the Java samples. The largest
parts were the response (23% of those), Netty with the socket writes (24%) and the newline search (13%).

## What was not done

- Routing is the largest step: four tree lookups per shard in the immutable cluster state. A per-version cache might
  save 0.5 us, which is 0.5% of the job, and would be rebuilt at every state change.
- Forwarding the primary's compact encoding in place of JSON would need the shard's dictionary on every coordinator.

## Malformed lines

Elasticsearch fails a whole bulk on one malformed action line. Convoy fails one item, which raises the question of where
the next item starts.

Resuming at the next line that parses as an action is wrong: after a malformed `create`, a document such as
`{"delete": {"_id": "1"}}` would be executed. So a line that starts like an action with a source always consumes the line
directly after it. Only when not even the type is readable does the parser skip to the next line that starts like an
action, and it reports the skipped run as one item, so that later items keep the positions the client expects. In that
last case a document shaped like an action is still ambiguous.

## A slow shard in a shared request

One message per node has a cost that was missed at first: the node answers only when all of its shards have. One shard
without a majority therefore turned the commits of the other shards into 503s, and a client's retry would have
duplicated them. Streaming partial responses would tax every request. Instead, at half the timeout the coordinator
resends each unanswered shard alone, under the same request id, and the healthy primaries answer from their logs.

## Small updates of large documents

Requests were cut into steps by their own bytes. 10,000 updates of 60 B each to documents of 100 KB were therefore one
record of 1 GB, which killed two of three nodes. Only the primary knows the merged size. Splitting the request into several
records there would break retries, which expect one record per request id. The primary instead stops at 4 MiB of merged
sources and marks the remaining items, and the coordinator sends those as a new request. It then sends only twice as many
items as last finished, since sending all of them each time would take quadratic time.
