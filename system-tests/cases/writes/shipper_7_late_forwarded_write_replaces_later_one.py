"""A forwarded write runs after the follower has answered it with 503, and replaces writes that were acknowledged since.

Promise: An acknowledged write survives any failover in its cluster. A client repeats a write that gets 503.
Steps: pause the node of the leader that holds the primary. One client sends all its requests to a follower, one at a time, and repeats each after a 503.
It puts the status "loaded" and then "delivered" for one id, and puts and deletes another. Resume the node.
Expected: "delivered", and no second document. Actual: the node runs the first request, so "loaded" and the deleted document return.
--control sends the first request only after the follower has found the new primary.
"""
import json
import signal
import time

from common import Cluster, call_api, log_message, send_request, wait_until
from scenarios import IS_CONTROL, read_sources, require_condition, run_case

OBSERVATION_SECONDS = 20


def send_bulk(port: int, *lines: dict) -> None:
    """Repeats the request until every item is acknowledged."""
    body = "".join(json.dumps(line) + "\n" for line in lines)

    def try_bulk() -> bool:
        status, response = send_request(port, "POST", "/orders/_bulk", body, timeout=100)
        log_message(status, response.get("error", {}).get("reason") or response.get("items"))
        require_condition(status > 0, "the follower answers every request")
        return status == 200 and not response["errors"]

    wait_until(try_bulk, 120, "the bulk is acknowledged")


def check_late_write(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders")
    call_api(home, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")
    send_bulk(home, {"index": {"_id": "S1"}}, {"status": "ordered"})
    wait_until(lambda: read_sources(east, "orders"), 60, "east has the document")
    send_bulk(east, {"index": {"_id": "S1"}}, {"status": "packed"})
    primary = next(copy["node"] for copy in call_api(home, "GET", "/_cat/shards/orders?format=json") if copy["prirep"] == "p")
    other_port = cluster.get_port(next(node["name"] for node in cluster.list_nodes("home") if node["name"] != primary))

    cluster.signal_members(primary, signal.SIGSTOP)
    try:
        if IS_CONTROL:
            send_bulk(other_port, {"index": {"_id": "S1"}}, {"status": "labelled"})
            wait_until(lambda: read_sources(east, "orders")["S1"]["status"] == "labelled", 60, "east follows the new primary")
        send_bulk(east, {"index": {"_id": "S1"}}, {"status": "loaded"}, {"index": {"_id": "S2"}}, {"status": "loaded"})
        send_bulk(east, {"index": {"_id": "S1"}}, {"status": "delivered"}, {"delete": {"_id": "S2"}})
        expected = {"S1": {"status": "delivered"}}
        require_condition(read_sources(other_port, "orders") == expected, "the leader shows the last bulk")
        time.sleep(5)
    finally:
        cluster.signal_members(primary, signal.SIGCONT)

    wait_until(lambda: read_sources(other_port, "orders") != expected, OBSERVATION_SECONDS)
    sources = read_sources(other_port, "orders")
    return sources != expected, f"after the acknowledgement of {expected}, the leader has {sources}"


run_case(check_late_write, 2, 3)
