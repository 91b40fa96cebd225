"""The deletion of a stream runs after the client got 503, and deletes a later stream of that name.

Promise: After a 503, a catalog request has either changed all its targets or none. An acknowledged write survives.
Steps: delete several streams through a node with a slow link, and block what that node sends meanwhile. After the 503s, repeat the deletions on another node,
and write an event to each name, which creates it again. End the partition, which delivers the held bytes as TCP does.
Expected: every new stream keeps its event. Actual: the controller runs the held commands, and deletes the new streams.
--control cuts the node off before the first deletion. This case depends on timing.
"""
import concurrent.futures
import time

from common import STREAM_TEMPLATE, Cluster, call_api, count_documents, log_message, send_request, wait_until, write_events
from faults import get_raft_leader, list_node_names
from scenarios import IS_CONTROL, require_condition, run_case

STREAMS = ["ev-0", "ev-1", "ev-2"]
# A node synchronizes its catalog before it sends a command. The partition must begin after the first message has arrived, and before the second.
ROUND_TRIP_MILLIS = 1200
PARTITION_DELAY_SECONDS = 1.4
OBSERVATION_SECONDS = 15


def check_late_deletion(cluster: Cluster, port: int) -> tuple[bool, str]:
    call_api(port, "PUT", "/_index_template/events", STREAM_TEMPLATE)
    for stream in STREAMS:
        call_api(port, "PUT", f"/_data_stream/{stream}")
    call_api(port, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")
    raft_leader = get_raft_leader(cluster)
    coordinator = next(name for name in list_node_names(cluster) if name != raft_leader)
    leader_port, coordinator_port = cluster.get_port(raft_leader), cluster.get_port(coordinator)
    cluster.run_command("link", coordinator, raft_leader, "--round-trip", f"{ROUND_TRIP_MILLIS}ms")
    # Lets the node catch up over the slow link.
    send_request(coordinator_port, "DELETE", "/_data_stream/ev-missing", timeout=60)

    if IS_CONTROL:
        cluster.run_command("partition", coordinator, "home")
    with concurrent.futures.ThreadPoolExecutor(len(STREAMS)) as executor:
        requests = [executor.submit(send_request, coordinator_port, "DELETE", f"/_data_stream/{stream}", timeout=90) for stream in STREAMS]
        time.sleep(PARTITION_DELAY_SECONDS)
        require_condition(cluster.add_partition(coordinator, "home", "--one-way") is None, "the emulator adds the partition")
    statuses = [request.result()[0] for request in requests]
    log_message("statuses of the deletions:", statuses)
    require_condition(set(statuses) <= {200, 503}, "every deletion gets 200 or 503")

    for stream in STREAMS:
        wait_until(lambda: send_request(leader_port, "DELETE", f"/_data_stream/{stream}")[0] in (200, 404), 60, f"{stream} is deleted")
        wait_until(lambda: write_events(leader_port, stream, [1]), 60, f"{stream} has a new event")
    cluster.run_command("heal")

    def list_missing_streams() -> list[str]:
        return [stream for stream in STREAMS if count_documents(leader_port, stream)[0] == 404]

    wait_until(list_missing_streams, OBSERVATION_SECONDS)
    time.sleep(1)
    missing_streams = list_missing_streams()
    return bool(missing_streams), f"{len(missing_streams)} of {len(STREAMS)} streams are gone with their acknowledged events: {missing_streams}"


run_case(check_late_deletion, 1, 3)
