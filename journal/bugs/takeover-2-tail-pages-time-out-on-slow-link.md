# takeover-2: on a slow link, the merge stalls for minutes while the link carries pages whose requests have timed out

Status: fixed

- **Found by** a model tester of takeovers. Kind: hang, and wasted bytes between regions. It took one region outage, a slow link, and tails in many shards.
- **How it showed.** Home had 65,536 unreplicated events of 4 kB in 256 streams, and links of 5 Mbit/s. After its return, east merged about 5,500 in 45 s, and then none for at least 150 s while the link stayed full.
- **Cause.** A node requests up to 64 pages of 1 MiB on one connection, each with a timeout of 30 s. The holder still sent the pages that had timed out, and every retry queued behind them.
- **Fix.** The timeout of a transfer (`Action.isTransfer`) counts from the last tick at which a response was arriving on its connection. A handler that hangs therefore times out once the other responses have ended.
  In the script, home now sends 56 MB in 90 s, which is the link's rate, and east gains 67 MB of events before compression.
- **Rejected.** Fewer pages in flight after a timeout: the first timeouts still waste their pages, and a single page that needs over 30 s never arrives. Counting any received byte as progress: pings would keep a hung request alive forever.

## The same mistake elsewhere

| Transfer | Finding | Now |
|---|---|---|
| Fork pages, repair records, record lookups, catalogs and cluster states | Fixed timeouts of 20 or 30 s | They are transfers too |
| The connection that carries a long download | The accepting end closed it after 90 s without input. It reads nothing while its responses queue up, and the requester sent no ping while it received (by reading) | Progress of its writes counts as activity, and the requester pings every 30 s |
| The parts of a large catalog | The sender forgot the message if one part took over 30 s, and the reader began again | It keeps a message for 10 minutes until its last part is requested |
| Forwarded writes | They are never repeated, but up to 64 MiB queued for a socket, and crossed the link after their timeout. Under a lasting overload every request would | Requests wait above a full socket. One that has waited for half of its timeout fails as not delivered, and sends nothing |
| Uploads to an object store | An attempt ended after 2 minutes, so a chunk of 8 MiB never arrived below 70 kB/s per connection, and was sent again forever | An upload ends after 2 minutes without progress, or after 2 hours |
| Downloads from an object store | They already end only below 8 KiB in 15 s | Unchanged |
| Following and replication | A window limits the bytes in flight, and the receiver has no timeout | Unchanged |
| Raft entries and snapshot chunks | 10 s for a batch of up to 15 MB, so a controller that is far behind needs 12 Mbit/s (calculated) | Unchanged: they stay within a region, and share their connection with the heartbeats |

- **Cost.** On a connection that stays busy, a transfer whose handler hangs is retried later than before.
- **What remains.** Up to four overlapping polls can each bring the same catalog change (by reading). No timeout causes that.
- **Tests.** `SlowLinkTest`, `PartCacheTest`, `S3ObjectStoreTest`, and `system-tests/cases/merge/takeover_2_tail_pages_time_out_on_slow_link.py`. The close after 90 s has no test.
