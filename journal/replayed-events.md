# Storing a replayed event once

## Problem

A create checked its id in the generations that had rolled over in the last ten minutes, by the coordinator's wall clock.
Three experiments on real processes showed duplicates.

| Experiment | Result | Cause |
|---|---|---|
| A Kafka consumer replayed 19 minutes | 48,169 duplicates among 99,999 events | The window was the only check |
| Two backups were down for ten minutes while a client retried | 200 documents for 100 ids | The generation left the window while its writes could still commit |
| One node's clock was 11 minutes ahead | 100 of 100 retries stored again | That clock was compared with the controller's |

## Options

Only the chosen one was built. The other figures are computed for 400 streams of 168 generations and 181 billion events.

| Option | Cost |
|---|---|
| A longer window | One lookup per generation for every live event: 168 instead of one |
| A Bloom filter of ids per generation | 10 bits per event is 226 GB, too much for coordinators. At 1% false positives a live event would still make 1.7 useless lookups |
| Route an event to the generation of its timestamp | Old generations never close, so late events keep 70,000 writers busy and nothing can be sealed |
| One minimum and maximum timestamp per generation | One event from 2099 makes every later create check that generation |
| **A few time ranges per generation** | About 130 B of catalog per generation, and a timestamp parse on the coordinator |

A replayed event has its original timestamp, so the timestamp tells which generations can hold it. The price is that beyond
the window an equal id conflicts only with an equal timestamp. That also lets an id be reused for a new event.

## Choosing the ranges

The first idea was to keep the widest gaps. It fails once there are more outliers than ranges: with 100 timestamps spread
over a century, the gap right after the regular events is no wider than the others, so it is often closed, and that is the
one gap through which live events pass. Gaps are therefore compared on a logarithmic scale around the median, and those in
the future weigh eight times as much. `TimeRangesTest` keeps the following week free with 1,000 outliers on each side.
Many events that are hours or days ahead do cause checks, because the generation then really may hold a live timestamp.

## Recording the window

The removal of duplicates after a failover must know which generations were checked against each other by id. If it
assumes too much, it deletes an event whose id was legitimately reused. Two simpler rules were rejected:

- **Derive it from rollover times.** The window closes ten minutes into an hourly generation, so most of that generation's
  creates never checked its predecessor.
- **Keep the window for the generation's life.** That is exact, but every create then pays for the check, not one in six.

The catalog lists the window in the write index, and the controller removes an entry when it expires. What remains at the
next rollover is exactly what every create checked. An entry stays until its generation is finished and has no tail source.

## Races

- A report of ranges races with later writes to the generation. The primary first passes a barrier through its write path.
  From then on, and in every later term, a write outside the catalog's ranges waits for a command that widens them. Ranges only
  grow, so reports and widenings commute and need no term check.
- Widening for every write that arrives after the rollover would put a controller round trip into the bulks that were in
  flight, in 400 streams at once. The barrier comes a second or two later instead.
- The first release visited the window one generation at a time. An absent id stays absent in a rolled-over generation, so
  the checks can run in parallel: two round trips for any number of generations.
- Because checks precede writes, "delete from the backing index, then create" in one bulk would get 409. Items with such an
  id move to a later step of the request.
- A check used to open the shard's writer, with megabytes of dictionaries. Late events reach hundreds of old shards, so
  checks now read the index directly.

## Generations of the first release

They get their ranges only after the feature level has risen, and the simulator's client stored replays twice before that, in 23 of
35,000 seeds. The first response was to withdraw those replays in the client and to document the gap, because checking a generation
without ranges gives each live create up to 168 lookups. That hid a real duplicate, and the same gap existed for an adopted generation
outside the window.

From level 2 on, an unfinished generation is now checked for every timestamp. The lookups end as the ranges arrive, and events without
an id make none. Making creates wait for the ranges would stall them instead, and skipping a generation that rolled over before the event's
timestamp is wrong for a device whose clock is ahead. At level 1 a primary may be of the first release, which cannot compare timestamps, so the
simulated client withdraws a replay only there.

## Measurements

These are measured CPU times of one node, in microseconds per create with an id, in three alternating runs of 400,000 events.
The node held 16 streams of 48 generations, and one timestamp in 10,000 was from any year up to 2100. Each time includes a flush,
and every status was checked. The virtual machine had eight cores, and single runs differ widely.

| Events | 0.1.0 | With the time ranges | Ratio of the sums |
|---|---|---|---|
| Live, after the retry window | 7.0, 9.8, 12.3 | 9.8, 11.0, 12.5 | 1.14 |
| 15% late by up to 48 hours | 7.7, 8.4, 10.6 | 13.1, 11.4, 15.3 | 1.49 |
| Replayed | Stored again | 5.5, 6.9, 8.3 | |

```sh
system-tests/src/test/python/replay_benchmark.py FIRST_RELEASE/bin/convoy bin/convoy
```

The old generations were small and in the page cache. A check in one that is not cached also reads from the disk, and in a
cluster a bulk with any check takes one more round trip between nodes. Neither was measured.

The coordinator first read every timestamp with a JSON parser. Live creates then cost 11.95, 12.62 and 11.75 us against the first
release's 11.20, 12.07 and 11.95 us, or 1.03 times as much. With a generation in the window the ratio was 1.07, and 1.11 in the worst run.

By itself, on one thread, reading a timestamp takes 0.28-0.31 us with the parser if it is the first of six members, and 0.75 us if
it is the last. Comparing the source with the prefix `{"@timestamp":"` takes 0.06-0.08 us, so that case now skips the parser. The
gain is 2% of a create, which the end-to-end runs are too noisy to show. The benchmark's events take this path. For a timestamp at
the end, the ratio would be about 1.09 on a single copy (extrapolated), and less with backups and followers, which do not repeat the work.

Two gaps in the first version were found by reading it again. It summarized only the timestamp column, which a flush drops for deleted
events and which a mapping can turn off. A tail could therefore bring back a deleted event, and such a stream had no protection. The scan
now reads the history for the operations that the column lacks.

## Time ranges

A rolled-over generation takes no more creates with an id. About two seconds after the rollover, each primary waits for
its last write to commit and summarizes its timestamps. The catalog keeps up to 16 **time ranges** per generation. They
leave out the gaps around outliers, so a device whose clock says 2099 does not put live events into an old generation's
ranges. A later write to the generation, such as a merged tail, widens the ranges before it is logged.

The coordinating node reads the timestamp of each create that has an id. It asks the primaries of the window and of the
generations whose ranges match, in parallel and without the source, and then writes the events that none of them holds.
