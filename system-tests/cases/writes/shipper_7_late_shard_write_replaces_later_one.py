"""A coordinator's write reaches the primary after the client got 503, and replaces a write that was acknowledged since.

Promise: An acknowledged write survives. A client repeats a write that gets 503.
Steps: cut off a node that is not the primary, and put the status "loaded" through it. After its 503, repeat the request on another node, and then
put "delivered". End the partition, which delivers the held bytes as TCP does.
Expected: "delivered". Actual: the primary logs the first attempt, so "loaded" returns.
--control sends the first request to the other node too.
"""
import time

from common import Cluster, call_api, log_message, send_request, wait_until
from scenarios import IS_CONTROL, read_sources, require_condition, run_case

OBSERVATION_SECONDS = 15
PATH = "/orders/_doc/S1?timeout=10s"


def check_late_write(cluster: Cluster, port: int) -> tuple[bool, str]:
    call_api(port, "PUT", "/orders")
    call_api(port, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")
    primary = next(copy["node"] for copy in call_api(port, "GET", "/_cat/shards/orders?format=json") if copy["prirep"] == "p")
    coordinator = next(node["name"] for node in cluster.list_nodes() if node["name"] != primary)
    primary_port, coordinator_port = cluster.get_port(primary), cluster.get_port(coordinator)
    call_api(coordinator_port, "PUT", PATH, {"status": "packed"})

    def put_status(status: str) -> None:
        wait_until(lambda: send_request(primary_port, "PUT", PATH, {"status": status}, timeout=60)[0] == 200, 90, f"{status} is stored")

    require_condition(cluster.add_partition(coordinator, "home") is None, "the emulator adds the partition")
    if not IS_CONTROL:
        status, response = send_request(coordinator_port, "PUT", PATH, {"status": "loaded"}, timeout=60)
        log_message(status, response.get("error", {}).get("reason"))
        require_condition(status == 503, "the isolated node answers 503")
    put_status("loaded")
    put_status("delivered")
    expected = {"S1": {"status": "delivered"}}
    require_condition(read_sources(primary_port, "orders") == expected, "the primary shows the last write")
    time.sleep(5)
    cluster.run_command("heal")

    wait_until(lambda: read_sources(primary_port, "orders") != expected, OBSERVATION_SECONDS)
    sources = read_sources(primary_port, "orders")
    return sources != expected, f"after the acknowledgement of {expected}, the index has {sources}"


run_case(check_late_write, 1, 3)
