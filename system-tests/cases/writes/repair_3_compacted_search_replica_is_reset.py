"""Promise: accept_data_loss starts a shard with the operations before the first lost one.

Steps: a shard has one voter and a search replica, both compacted with 200 documents. The store loses the shard's objects, and the voter its
disk. Call _repair?accept_data_loss=true.
Expected: 200 documents, since the search replica holds them all. If the repair is refused, the case removes the voter as the log advises.
Actual: the search replica is reset to the voter's empty log.
--discard answers the refusal by dropping the search replica, after which the shard must start empty.
--control leaves out the compaction. --remove removes the voter's node in place of starting it empty, which keeps the documents.
"""
import pathlib
import sys

from _writes import IS_CONTROL, create_index_on_node, list_copies

from common import call_api, count_documents, send_request, wait_until, write_events
from faults import count_log_lines, get_health, run_fault_scenario


def remove_voter(port):
    wait_until(lambda: send_request(port, "POST", "/_nodes/home-3/_remove")[0] == 200, 30, "home-3 is removed")


def run_case(cluster):
    port = cluster.get_port("home-0")
    index = create_index_on_node(port, "home-3", "parcels")
    call_api(port, "PUT", f"/{index}/_settings", {"index.number_of_search_replicas": 1})
    wait_until(lambda: len(list_copies(port, index)) == 2 and get_health(port) == "green", 60, "the search replica has started")
    if len(write_events(port, index, range(200), use_ids=True, timeout=60)) != 200:
        raise RuntimeError("a write was not acknowledged")
    call_api(port, "PUT", f"/{index}/_doc/c0?refresh=true", {"serial": 0})
    call_api(port, "POST", f"/{index}/_flush")
    if not IS_CONTROL:
        call_api(port, "POST", f"/{index}/_forcemerge")
        wait_until(lambda: not call_api(port, "GET", f"/{index}/_erasure")["pending"], 90, "both copies and the store are compacted")

    def list_objects():
        return [path for path in pathlib.Path(cluster.directory, "home-store").rglob("*-0/*") if path.is_file()]

    wait_until(list_objects, 60, "the store has a commit")
    cluster.run_command("kill", "home-3")
    for path in list_objects():
        path.unlink()
    cluster.erase_data("home-3")
    if "--remove" in sys.argv:
        remove_voter(port)
    else:
        cluster.run_command("start", "home-3")
        wait_until(lambda: get_health(port) == "red", 60, "the shard has no primary")
    call_api(port, "POST", f"/{index}/_repair?accept_data_loss=true")

    def try_write():
        return send_request(port, "PUT", f"/{index}/_doc/later?timeout=5s", {"serial": -1})[0] in (200, 201)

    def is_refused():
        return count_log_lines(cluster, "cannot fetch the operations of the compacted copies") > 0

    wait_until(lambda: is_refused() or try_write(), 120, "the repair has finished or is refused")
    expected_count = 201
    if is_refused():
        if try_write() or get_health(port) != "red":
            return True, "the shard is available after a refused repair"
        if "--discard" in sys.argv:
            call_api(port, "PUT", f"/{index}/_settings", {"index.number_of_search_replicas": 0})
            expected_count = 1
        else:
            cluster.run_command("kill", "home-3")
            remove_voter(port)
            call_api(port, "POST", f"/{index}/_repair?accept_data_loss=true")
    wait_until(try_write, 120, "the shard takes writes")
    parameters = "preference=_primary&max_staleness=0"
    wait_until(lambda: count_documents(port, index, parameters)[0] == 200, 60, "the primary answers")
    document_count = count_documents(port, index, parameters)[1]
    return document_count != expected_count, f"200 documents before the repair; {document_count} after it and one more write"


run_fault_scenario(run_case, 1, 4)
