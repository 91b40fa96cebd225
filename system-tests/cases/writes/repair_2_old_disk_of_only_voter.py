"""Promise: a shard that may lack an acknowledged write is quarantined, and health is red.

Steps: a shard has one voter and a search replica, both with 100 documents. Kill the voter's node, copy its disk, and start it. Write 100
more documents, which reach the search replica. Kill the node again, and start it from the copy.
Expected: 200 documents, or health that is not green: the controllers know of a later boot, and the search replica has a longer log.
Actual: the search replica is reset, and health is green with 100 documents.
--control starts the node from its current disk.
"""
from _writes import IS_CONTROL, create_index_on_node, list_copies

from common import call_api, count_documents, wait_until, write_events
from faults import get_health, run_fault_scenario


def write_documents(port, index, serials):
    if len(write_events(port, index, serials, timeout=40)) != len(serials):
        raise RuntimeError("a write was not acknowledged")
    call_api(port, "POST", f"/{index}/_refresh")


def has_equal_checkpoints(port, index):
    checkpoints = [copy.get("checkpoint") for copy in list_copies(port, index)]
    return len(checkpoints) == 2 and checkpoints[0] == checkpoints[1]


def run_case(cluster):
    port = cluster.get_port("home-0")
    index = create_index_on_node(port, "home-3", "parcels")
    call_api(port, "PUT", f"/{index}/_settings", {"index.number_of_search_replicas": 1})
    wait_until(lambda: len(list_copies(port, index)) == 2 and get_health(port) == "green", 30, "the search replica has started")
    write_documents(port, index, range(100))
    cluster.run_command("kill", "home-3")
    cluster.save_data("home-3")
    cluster.run_command("start", "home-3")
    write_documents(port, index, range(100, 200))
    wait_until(lambda: has_equal_checkpoints(port, index), 30, "the search replica has all documents")
    cluster.run_command("kill", "home-3")
    if not IS_CONTROL:
        cluster.restore_data("home-3")
    cluster.run_command("start", "home-3")
    parameters = "preference=_primary&max_staleness=0"
    wait_until(lambda: count_documents(port, index, parameters)[0] == 200 and get_health(port) == "green", 40)
    status, document_count, _ = count_documents(port, index, parameters)
    health = get_health(port)
    if health == "red":
        call_api(port, "POST", f"/{index}/_repair?accept_data_loss=true")
        is_repaired = wait_until(lambda: count_documents(port, index, parameters)[:2] == (200, 200) and get_health(port) == "green", 60) is not None
        return IS_CONTROL or not is_repaired, f"health was red; the repair {'kept' if is_repaired else 'did not keep'} 200 documents"
    return status == 200 and document_count < 200 and health == "green", (
        f"status {status}, {document_count} of 200 acknowledged documents, health {health}")


run_fault_scenario(run_case, 1, 4)
