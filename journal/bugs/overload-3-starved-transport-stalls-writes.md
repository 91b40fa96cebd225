# overload-3: a region that searches overload can stop acknowledging writes

Status: suspected

- **Found by** one run of three regions of 60 nodes, with TLS and more searches than they could answer. Kind: stall. The promoted region acknowledged no write during the last 25 s of the load, and resumed after it.
- **Trace.** For nine minutes, from before the promotion, one node's transport thread ran on 0.08-0.16 cores and waited for a core for 0.77-0.88 of the time. A second node was similar. Surveys listed both as unreachable.
  The first logged `SSLProtocolException: Unexpected exception` throughout, which the JDK throws for a peer's plaintext alert during the handshake. Some of its elections took from the promotion until the load ended, so their tail recoveries failed with `not ready`.
- **Suspected cause.** A peer gives a connection up after 5 s of silence and opens another after 50 ms. Each attempt costs the starved thread a handshake, and bulks wait for the primaries of that node. The logs do not show which primaries they waited for.
- **Possible fixes.** Exponential backoff between attempts, and handshakes on another thread, as for HTTP. Searches have since got their own transport threads. In the next run, one driver's writes still fell to 3% of their rate for 5 s, after home's return.
- **Test.** None.
