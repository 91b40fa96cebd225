# fleet-4: a starting node passes the writers' health check

Status: fixed

- **Found by** the [sixth run](../where-the-time-goes.md#sixth-run), with 200 nodes and 67,200 shards. Kind: stall. Trigger: a zone's 66 nodes restart under load.
- **How it showed.** The surviving primaries answered in time, but for 25 s the bulks that restarted nodes coordinated took up to 6.5 s. No answer was wrong.
- **Cause.** `/_failover/writable` asked only whether the cluster takes writes. A node passed it 2 to 13 s before its copies had started. In the samples of two such nodes, both cores were full for 25 and 45 s after the first state:
  with the listeners of that state, the compilers, TLS handshakes and the catch-up. The threads of a bulk were queued three to five times as long as they ran.
- **Fix.** `StartupDiversion`: the check fails for a minute after the node's first state, in a cluster of at least 12 nodes. Most nodes must be alive, unimpaired and have older sessions, so that a start of all nodes leaves more than half passing. The node accepts writes as before.
- **Rejected.** Waiting until the copies have started: the catch-up follows, and took as long. Waiting for idle cores: a node that is busy for good would need a timeout anyway. Neither was built.
- **What remains.** The start is as slow as before, so a client that ignores the check still waits. The minute and the 12 nodes are judgements from those two nodes, and were not varied.
- **Cost.** The other nodes coordinate those bulks for a minute. A rolling restart that waits for this check takes a minute per node.
- **Test.** `StartupDiversionTest`, and `system-tests/cases/stalls/fleet_4_starting_node_passes_health_check.py`.
