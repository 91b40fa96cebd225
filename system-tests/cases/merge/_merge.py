"""Helpers of the merge cases."""
import json
import sys
import traceback

from common import is_reconciled, is_writable, send_request, start_cluster, wait_until

IS_CONTROL = "--control" in sys.argv
BASE_MILLIS = 1799020800000


def run_case(scenario, region_count=3, node_count=1):
    """scenario(cluster, *region_ports) returns (is_violated, summary). Exits with 1, 0, or 2 on any exception."""
    try:
        with start_cluster(region_count, node_count) as cluster:
            ports = [cluster.get_port(region) for region in ("home", "east", "west")[:region_count]]
            wait_until(lambda: is_writable(ports[0]), 60, "home is writable")
            is_violated, summary = scenario(cluster, *ports)
    except Exception as error:
        traceback.print_exc()
        print("SETUP ERROR:", repr(error))
        sys.exit(2)
    print(("VIOLATION: " if is_violated else "OK: ") + summary)
    sys.exit(1 if is_violated else 0)


def require_condition(condition, description):
    if not condition:
        raise RuntimeError("precondition failed: " + description)


def create_event(port, stream, event_id, offset_millis, **fields):
    """Sends one create in a bulk. Returns (item, token); the item's status is the request's if there is no item."""
    body = json.dumps({"create": {"_id": event_id}}) + "\n" + json.dumps(
        {"@timestamp": BASE_MILLIS + offset_millis, **fields}) + "\n"
    status, response = send_request(port, "POST", f"/{stream}/_bulk?timeout=10s", body)
    items = response.get("items")
    return (items[0]["create"] if items else {"status": status}), response.get("_checkpoint")


def search_hits(port, target, parameters=""):
    """Returns (status, hits)."""
    status, response = send_request(port, "GET", f"/{target}/_search?size=1000&{parameters}")
    return status, response.get("hits", {}).get("hits", [])


def read_complete_hits(port, target, timeout=60):
    """Returns the hits of the first max_staleness=0 search that succeeds."""
    results = []

    def try_search():
        results.append(search_hits(port, target, "max_staleness=0&ignore_unavailable=true"))
        return results[-1][0] == 200

    wait_until(try_search, timeout, f"a max_staleness=0 search of {target} on port {port}")
    return results[-1][1]


def list_generations(port, stream):
    streams = send_request(port, "GET", f"/_data_stream/{stream}")[1].get("data_streams", [])
    return [index["index_name"] for entry in streams for index in entry["indices"]]


def isolate_home(cluster):
    """home keeps its write lease, and acknowledges writes, for up to 15 s after this call."""
    cluster.run_command("partition", "home", "west")
    cluster.run_command("partition", "home", "east")


def wait_for_new_leader(east, west):
    """Returns (leader port, follower port)."""
    wait_until(lambda: is_writable(east) or is_writable(west), 70, "east or west is writable")
    return (east, west) if is_writable(east) else (west, east)


def heal_and_merge(cluster, leader):
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(leader), 80, "the leader has merged every tail")
