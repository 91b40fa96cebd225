# Transport: connections, compression and failure detection

Figures were measured on a 32-core virtual machine that other work kept at a load average of 10 to 20, so CPU times are
noisy. Byte counts are exact.

## Compression: per message or per connection

A coordinator forwards JSON to primaries, two thirds of it across zones. On three nodes a bulk of 1,000 sends about 330
events to each peer. On 200 nodes, or with bulks of 10, it sends three to five. The first implementation (commit
483593a) compressed each message alone, with one zstd context per I/O thread, on the guess that a context per
connection would cost too much memory for what it saves. Measuring small messages showed that the guess was wrong.

Bytes per event for 60,000 freight events of 369 bytes, by events per message:

| Codec | 3 | 30 | 330 | Compression, us per event | Memory, both ends of a stream |
|---|---|---|---|---|---|
| Per message, level -3 | 225 | 110 | 89 | 0.9-1.8 | none |
| Per message, level 1 | 157 | 71 | 55 | 1.1-3.1 | none |
| Per message, level 3 | 155 | 74 | 59 | 1.4-3.8 | none |
| Stream, level 1, 16 KiB window | 69 | 57 | 63 | 0.9-2.4 | 250 KB |
| Stream, 32 KiB | 68 | 54 | 57 | 0.7-2.1 | 344 KB |
| **Stream, 64 KiB** | **68** | **54** | **54** | 1.0-3.2 | 519 KB |
| Stream, 512 KiB (the level's default) | 68 | 54 | 52 | 0.7-2.5 | 1,550 KB |

64 KiB is the smallest window that is no worse than per-message compression on large messages. Contexts are allocated
on first use, and only across zones. A node of a 200-node cluster that forwards to and from 133 peers in other zones
holds about 70 MB of them (extrapolated). Replication and following are never compressed here, because log records are
already encoded against a dictionary.

## What a message costs

CPU of all threads on both ends, for a request and a 20-byte response over loopback, three runs after a warm-up:

| Request | In flight | Plain, us | Mutual TLS, us |
|---|---|---|---|
| 200 B | 1 | 160-214 | 198-210 |
| 200 B | 64 | 3.8-4.9 | 3.8-4.8 |
| 30 KB | 4 | 72-76 | 85-126 |

Waking a thread costs about forty times as much as processing a frame. So any thread appends to a connection's queue,
and the event loop writes everything queued with one system call; a node has only one to four I/O threads; and handlers
run on those threads. The same figures are the reason for batching per node above the transport. The JDK's TLS adds 0.3
to 1.7 ns per byte, about 0.1 us per replicated event, so a native TLS library was not tried.

## One connection per purpose

With one connection per node pair, a follower's catch-up or a large forwarded bulk would queue ahead of heartbeats and
searches, unless frames were split and prioritized. Separate connections leave that to TCP. They also let a node count
bytes at the socket, with framing and TLS, and still know their purpose: in `NettyTransportTest` the count equals a
proxy's exactly. The cost is up to six sockets per peer and direction, each opened on first use. A busy follow session [adds more](lossy-links.md).

## Connections that fail silently

| Option | Why not |
|---|---|
| TCP keepalive or `TCP_USER_TIMEOUT` | A proxy, or the kernel of a paused process, keeps acknowledging |
| Closing on a request timeout | A slow search would fail every other request, and one-way messages have no timeout |
| Ping and pong | On a saturated link the ping waits behind megabytes, so a healthy connection is closed and resends forever |

The accepting end instead sends an empty frame every 500 ms in which it received any byte and sent nothing else. The
connecting end closes after 5 s without a byte following a write. Both count timer ticks and not elapsed time, so a
process that resumes from a pause does not close all its connections.
