"""A stopping node answers a write with 503, and that write later replaces one that was acknowledged since.

Promise: An acknowledged write survives. A client repeats a write that gets 503.
Steps: block what a node that is not the primary sends, put the status "loaded" through it, and stop it with SIGTERM. After its 503, put "loaded"
and then "delivered" on the primary. End the partition, which delivers the held bytes as TCP does.
Expected: "delivered". Actual: the primary logs the first attempt, so "loaded" returns.
--control sends no write through the stopping node.
"""
import concurrent.futures
import signal
import time

from common import Cluster, call_api, log_message, send_request, wait_until
from scenarios import IS_CONTROL, read_sources, require_condition, run_case

OBSERVATION_SECONDS = 10
PATH = "/orders/_doc/S1"


def check_late_write(cluster: Cluster, port: int) -> tuple[bool, str]:
    call_api(port, "PUT", "/orders")
    call_api(port, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")
    primary = next(copy["node"] for copy in call_api(port, "GET", "/_cat/shards/orders?format=json") if copy["prirep"] == "p")
    coordinator = next(node["name"] for node in cluster.list_nodes() if node["name"] != primary)
    primary_port, coordinator_port = cluster.get_port(primary), cluster.get_port(coordinator)
    call_api(coordinator_port, "PUT", PATH, {"status": "packed"})

    require_condition(cluster.add_partition(coordinator, "home", "--one-way") is None, "the emulator adds the partition")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        request = None if IS_CONTROL else executor.submit(send_request, coordinator_port, "PUT", PATH, {"status": "loaded"}, timeout=90)
        time.sleep(1)
        cluster.signal_members(coordinator, signal.SIGTERM)
    if request is not None:
        status, response = request.result()
        log_message(status, response)
        # A node that closes before it has read the request sends no answer, and no write either.
        require_condition(status == 503 or status <= 0, "the stopping node acknowledges nothing")
    for value in ("loaded", "delivered"):
        wait_until(lambda: send_request(primary_port, "PUT", PATH, {"status": value}, timeout=70)[0] == 200, 90, f"{value} is stored")
    cluster.run_command("heal")

    expected = {"S1": {"status": "delivered"}}
    wait_until(lambda: read_sources(primary_port, "orders") != expected, OBSERVATION_SECONDS)
    sources = read_sources(primary_port, "orders")
    return sources != expected, f"after the acknowledgement of {expected}, the index has {sources}"


run_case(check_late_write, 1, 3)
