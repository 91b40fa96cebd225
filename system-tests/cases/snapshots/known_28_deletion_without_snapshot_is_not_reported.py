"""The deletion of a follower's local index answers like one that can be undone, although it leaves no snapshot.

Promise: a deletion whose response has no `incomplete_snapshots` can be restored.
Steps: unfollow an index on the follower, delete it there, and try to restore it.
Expected: the response reports the missing snapshot. Actual: it has only `acknowledged`.
--control deletes it on the leader.
"""
from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, read_sources, run_case


def run_steps(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/1", {"n": 1})
    read_sources(east, "orders")
    port = home if IS_CONTROL else east
    call_api(east, "POST", "/orders/_ccr/pause_follow")
    call_api(east, "POST", "/orders/_ccr/unfollow")
    response = call_api(port, "DELETE", "/orders")
    status = send_request(port, "POST", "/_snapshot/deleted/orders/_restore?wait_for_completion=true", timeout=60)[0]
    return status != 200 and "incomplete_snapshots" not in response, f"the deletion answered {response}, and its restore {status}"


run_case(run_steps, 2)
