"""leasecheck-3: after POST /_refresh, a node with an outdated catalog searches a stream without its new generation.

One node has a slow link to the Raft leader. A policy rolls a stream over. A client writes an event and sends _refresh
through the Raft leader, and then counts through the slow node. --control leaves the slow link out.
"""
import sys
import time

from common import call_api, count_documents, log_message, write_events
from faults import create_streams, get_raft_leader, list_backing_indices, run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def count_after_refresh(cluster):
    raft_leader, slow_node = get_raft_leader(cluster), "home-4"
    leader_port, slow_port = cluster.get_port(raft_leader), cluster.get_port(slow_node)
    # A node that holds a copy of the new generation is awaited.
    call_api(leader_port, "POST", f"/_nodes/{slow_node}/_drain")
    [stream] = create_streams(cluster, 1, {"hot": {"actions": {"rollover": {"max_docs": 2}}}})
    if not IS_CONTROL:
        cluster.run_command("link", raft_leader, slow_node, "--round-trip", "1400ms")
    written_count = len(write_events(leader_port, stream, [0, 1]))
    deadline = time.monotonic() + 30
    while len(list_backing_indices(leader_port, stream)) < 2:
        if time.monotonic() > deadline:
            raise RuntimeError(f"{stream} did not roll over within 30 s")
        time.sleep(0.01)
    written_count += len(write_events(leader_port, stream, [2]))
    shards = call_api(leader_port, "POST", f"/{stream}/_refresh")["_shards"]
    status, count, freshness = count_documents(slow_port, stream)
    log_message("refresh", shards, "count", status, count, freshness)
    if written_count != 3 or shards["failed"] or status != 200:
        raise RuntimeError(f"written_count {written_count}, _shards {shards}, status of the count {status}")
    return count != 3, f"the count after a successful _refresh is {count}, expected 3"


run_fault_scenario(count_after_refresh, 1, 5)
