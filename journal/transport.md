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

The accepting end instead sends an empty frame every 500 ms in which it received a byte after its last write. The
connecting end closes after 5 s without a byte following a write. Both count timer ticks and not elapsed time, so a
process that resumes from a pause does not close all its connections.

### The node that was not silent

On the fleet, `_forcemerge` often failed with `no data received for 5 s`. We suspected a blocked I/O thread, but the samples showed transport threads that neither ran nor waited for a core.
The accepting end omitted its ping in any tick in which it had written, even *before* the input. Suppose that it answers one step of `_forcemerge`, the peer's tick passes, and the next step arrives, all within one of its own ticks.
The peer then waits for a byte, sends no ping while it waits, and closes the connection after 5 s.

No local test could show it. Ticks were multiples of 500 ms of the monotonic clock, so all nodes of one machine ticked together, and no tick of one end fell inside a tick of the other. Each transport now has its own phase.

| Six nodes with own phases, one of them 200 ms away, and the store paused for 7.5 s | Requests with failed shards |
|---|---|
| Any write of the tick suppresses the ping | 3 of 5 |
| Only a write after the input does | 0 of 5 |

A preload of 1,440 shards on three equally fast nodes did not fail in its one run without the fix: the gap between two steps was too short for a tick.

## A reconnect storm

[overload-3](bugs/overload-3-starved-transport-stalls-writes.md) reproduces without a cluster. One process accepts 600 TLS connections from 150 transports of another, and echoes one request a second on each.
Nine busy loops share its one core, and it still answers every request. It is then paused once, for 7 s, so that all connections time out together.

| Design | Requests answered, 30 to 58 s after the pause | Runs |
|---|---|---|
| Handshakes on the I/O thread, a reconnect after 50 ms | 5-6%, not rising | 2 |
| With exponential backoff alone | 7%, not rising | 1 |
| Backoff, and handshakes on their own thread in arrival order | 19%, not rising | 1 |
| That thread, newest first, without backoff | All, from about 25 s on | 1 |
| **Newest first, with backoff** | All, from about 25 s on | 2 |

The order is the cure, which we had not expected. Once the queue is longer than the peers' 5 s, each handshake starts just before its peer gives up, whichever thread computes it.

Backoff gains nothing here, because each attempt already lasts 5 s. It is for attempts that fail at once, as with a refused certificate or feature level: those fall from 20 a second to about 0.4 (calculated).
The delay doubles from 50 ms to 3.2 s, and only while the peer accepts sockets and completes no handshake. A refused or unanswered connect resets it, as does a completed handshake in either direction, so a restart or a healed partition waits no longer than before.
A longer handshake timeout was not tried: it would also delay the failure of requests to a node that has lost its power.
