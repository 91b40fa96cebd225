"""Promise: a shard that may lack an acknowledged write is quarantined, and health is red.

Steps: a shard has one copy with 100 documents, on a node that is no controller. Take a volume snapshot of that node, and write for
ten more seconds. Kill the node, and start it from the snapshot.
Expected: red health, also after another restart. After accept_data_loss, a crash needs no operator. Actual: green with 100 documents.
--control starts the node from its current disk, which must need no operator.
"""
import os
import signal
import time

from _writes import IS_CONTROL, create_index_on_node

from common import call_api, count_documents, wait_until, write_events
from faults import get_health, run_fault_scenario

NODE_NAME = "home-3"
READ_PARAMETERS = "preference=_primary&max_staleness=0"


def write_documents(port: int, index: str, serials: range) -> None:
    if len(write_events(port, index, serials, timeout=40)) != len(serials):
        raise RuntimeError("a write was not acknowledged")


def is_quarantined(port: int) -> bool:
    return get_health(port) == "red" and "quarantined" in str(call_api(port, "GET", "/_cluster/health").get("problems"))


def run_case(cluster) -> tuple[bool, str]:
    port = cluster.get_port("home-0")
    index = create_index_on_node(port, NODE_NAME, "parcels")

    def is_serving(document_count: int) -> bool:
        return count_documents(port, index, READ_PARAMETERS)[:2] == (200, document_count) and get_health(port) == "green"

    def restart_node() -> None:
        cluster.run_command("kill", NODE_NAME)
        cluster.run_command("start", NODE_NAME)

    write_documents(port, index, range(100))
    pid = cluster.list_nodes(NODE_NAME)[0]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        cluster.save_data(NODE_NAME)
    finally:
        os.kill(pid, signal.SIGCONT)
    # The controllers sample the primary every second, and any one of these samples suffices.
    for start in range(100, 200, 10):
        write_documents(port, index, range(start, start + 10))
        time.sleep(1)
    if IS_CONTROL:
        restart_node()
        return wait_until(lambda: is_serving(200), 60) is None, f"health is {get_health(port)} after a crash"
    cluster.run_command("kill", NODE_NAME)
    cluster.restore_data(NODE_NAME)
    for step, start_node in (("the restore", lambda: cluster.run_command("start", NODE_NAME)), ("another restart", restart_node)):
        start_node()
        wait_until(lambda: is_quarantined(port) or is_serving(100), 60, f"an election after {step}")
        if is_serving(100):
            return True, f"100 of 200 acknowledged documents and green health after {step}"
    call_api(port, "POST", f"/{index}/_repair?accept_data_loss=true")
    if wait_until(lambda: is_serving(100), 60) is None:
        return True, "accept_data_loss did not start the shard"
    restart_node()
    return wait_until(lambda: is_serving(100), 60) is None, f"quarantined until the repair; health is {get_health(port)} after a later crash"


run_fault_scenario(run_case, 1, 4)
