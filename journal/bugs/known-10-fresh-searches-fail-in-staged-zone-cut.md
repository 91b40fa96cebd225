# known-10: searches with `max_staleness` get 503 while a zone of the leader is cut off from a follower alone

Status: dismissed

- **Found by** a model's reading of [shedding reads](../shedding-reads.md#three-checks), where 64 of 371 searches with `max_staleness=2s` failed in a staged cut. It repeats, but the refusals are correct and end by themselves.
- **What was tried.** Three regions of three nodes took writes in 24 streams. The zone of home's Raft leader was cut off from followers for 50 s, and stayed connected to its own region. East was searched with `max_staleness=2s`.
  Each row is one run on a busy machine.

| Cut from | Searches with 503 | From and until, s after the cut | Bulks that failed |
|---|---|---|---|
| East | 115 of 531 | 1.8 to 15.6 | 0 |
| East and west | 44 of 536 | 1.7 to 9.5 | 0 |

- **Why they fail.** East really is over 2 s behind: it reaches neither the Raft leader, which serves the catalog, nor that zone's primaries. Home notices that through its link probes, after a connection's timeout of 5 s,
  and moves both roles. Fresh searches then succeed although the cut lasts. The first run also checked every answer against the acknowledged writes, and none was wrong.
- **Not built.** A relay of the catalog and of every log through another node would close the gap. A relay of the catalog alone would not, because the zone's primaries are out of reach too.
  A shorter timeout would move primaries after a few lost packets between regions.
