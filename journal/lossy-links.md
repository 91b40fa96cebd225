# Following over a link that loses packets

## Problem

A replica set's whole rate travels in one follow session. With CUBIC, the default of most Linux distributions, one connection carries about
0.4 MB/s at a round trip of 140 ms and 0.1% loss (calculated), and 55,000 events/s need 1.8 MB/s. No earlier run showed this, because the
link emulator loses no packets and the test machines default to BBR and very large packets.

## Options

The first three rows are earlier measurements at 27,500 events/s, one run each.

| Option | p99 until searchable | Verdict |
|---|---|---|
| One connection | 32 s, and growing | |
| Three connections | 3.3 s | Too few |
| BBR | 0.4 s | The host must have the module and allow it, and a proxy in the path ends its effect |
| A connection per shard | | One shard can have the whole rate |
| A protocol on UDP | | It needs its own congestion control, encryption and firewall rules |
| Fragments in turn over a fixed set | | The slowest connection limits all, and a slow session pays for the whole set |
| Acknowledged fragments over as many connections as needed | See below | Chosen |

A connection has at most 14,000 bytes in flight, which is TCP's initial window. Its rate then hardly depends on slow start or on earlier losses.
Fragments take the first connection with room, so a slow session keeps to one connection and the spare ones close. Only a backlog widens the
windows, so that 64 connections do not limit a clean link to 6 MB/s. The kernel's own queue sizes would have saved the acknowledgements, but
they are not available with NIO and say nothing behind a proxy.

Messages stay in order, so each lost packet still delays everything after it by a retransmission. That is the probable cause of the remaining p99.

## Results

Two regions of three four-core virtual machines, with CUBIC, an MTU of 1,500, a round trip of 140 ms and 0.1% loss each way. One shard took
55,000 events/s. All rows have [packed frames](packed-frames.md), which take 1.2 MB/s, and no TLS.

| Measured | One connection | Up to 64 |
|---|---|---|
| Until searchable: p50 / p99 / maximum, two runs of 90 s | 29 s of staleness after 50 s, and growing | 210 / 719 / 890 ms and 211 / 708 / 861 ms |
| Reported staleness, p99 | | 1,034 and 1,080 ms |
| Catching up 16.5 million events after a pause of five minutes, one run | | About 115 s, of which all but the last 5 had the full load |

The session used about 25 connections. Catching up ran at 200,000 events/s, or 4 MB/s. It was not determined whether the link or the
follower's four cores set that rate.

## Downloads

An import reads up to eight chunks of 8 MiB from the leader's store at once, and more would need more heap. It now reads each chunk in ranges of 1 MiB
into the same buffer. On the link above, eight concurrent readers got 2.8 and 3.2 MB/s with whole objects, and 21.6 and 23.5 MB/s with ranges. A
region's own store is still read whole, because ranges multiply the requests by eight.

The pages of a tail after a failover are requests, and still use one connection. A tail is normally the follower's lag of under a second.
