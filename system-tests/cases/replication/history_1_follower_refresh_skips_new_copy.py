"""history-1: on a follower, refresh=true does not wait for the copy of a new generation on a node with a slower link.

Each round rolls a stream over on home, sends one event with refresh=true through east, and counts on the slow node.
--control sends the event only once the slow node lists the new generation.
"""
import sys

from common import call_api, log_message, send_request, wait_until
from faults import (
    create_streams,
    get_raft_leader,
    list_backing_indices,
    list_node_names,
    run_fault_scenario,
)

IS_CONTROL = "--control" in sys.argv
ROUND_COUNT = 8


def run_rounds(cluster):
    streams = create_streams(cluster, ROUND_COUNT)
    raft_leader = get_raft_leader(cluster, "east")
    slow_node, coordinator = (name for name in list_node_names(cluster, "east") if name != raft_leader)
    home_port, slow_port, coordinator_port = map(cluster.get_port, ("home", slow_node, coordinator))
    cluster.run_command("link", raft_leader, slow_node, "--round-trip", "800ms")
    miss_count = 0
    for stream in streams:
        call_api(home_port, "POST", f"/{stream}/_rollover")
        if IS_CONTROL:
            wait_until(lambda stream=stream: len(list_backing_indices(slow_port, stream)) == 2, 30, "the new generation")
        call_api(coordinator_port, "POST", f"/{stream}/_doc?refresh=true", {"@timestamp": 1799020800000})
        status, response = send_request(slow_port, "GET", f"/{stream}/_count")
        log_message(stream, status, response)
        miss_count += status == 200 and response["count"] == 0
    return miss_count > 0, f"{miss_count} of {ROUND_COUNT} counts on {slow_node} lacked an event that refresh=true had confirmed"


run_fault_scenario(run_rounds, 2, 3)
