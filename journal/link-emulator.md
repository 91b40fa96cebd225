# Emulating zones and regions on one machine

## Problem

Cross-zone bytes are a headline figure, and the fault tests need delay, bandwidth limits and partitions. If the nodes
delayed and counted their own traffic, a path that the server forgot (Raft, the S3 client) would be both free and
immune to partitions, and nothing would reveal it.

## Options

Only the last was built. The others were rejected on their requirements, not on measurements.

| Option | For | Against |
|---|---|---|
| Network namespaces with `tc netem` | Real packets, TCP congestion control, no copying in user space | Needs root and Linux; a fresh clone must run unprivileged |
| Hooks in the transport | No extra process or hop | Not independent of the code being measured; misses the S3 client |
| One forwarding port per pair of nodes | No support needed in the node | Nodes learn addresses from cluster metadata, so each would need an address translation table. Ports grow quadratically: 3,540 for 60 nodes |
| One SOCKS5 port per node | The port identifies the sender and the request names the receiver. Ports grow linearly. The node needs only a standard proxy setting | An extra hop for every byte |

The S3 client takes an endpoint URL anyway, so stores get a plain forwarding port for each node.

## Decisions inside the emulator

- **A partition holds bytes; it does not discard them.** Discarding part of a TCP stream and continuing would corrupt
  it, which no network does. Holding also produces the harder case: messages of a deposed primary arrive after healing.
  The end of a stream is held too, so that a process dying behind a partition stays invisible.
- **A connection reserves the shared bandwidth at most 2 ms ahead.** With a single FIFO queue and the 16 MiB window that
  1 Gbit/s over 70 ms needs, one file transfer on a 100 Mbit/s link would put 1.3 s of data in front of every heartbeat
  (arithmetic). A bandwidth limit would then act as a partition.
- **Both sockets of a connection share an event loop**, and buffers are passed on without copying. The only lock on the
  data path is the bandwidth reservation.
- **Destinations are limited to the cluster's own ports**, so the emulator is not an open proxy for other local users.

It does not model packet loss, reordering, slow start or header bytes.

## Process ownership

`local up` must leave processes running, while tests, the demo and the benchmark must never do so. A shutdown hook does
not run after SIGKILL, which is how build tools end a test JVM on a timeout. A temporary cluster therefore starts a shell
that blocks reading a pipe from its owner and runs `local down` at end of file. Commands signal a recorded process id only
if its command line names the cluster's directory, so a stale `cluster.json` cannot hit an unrelated process.
