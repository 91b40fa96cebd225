"""_trust_local_log makes nodes delete the intact copies of an index that the surviving controller does not know.

Promise: The call accepts the loss of catalog changes; the index's files are undamaged on two nodes.
Steps: kill home-2, create "orders" with 200 documents and flush. Kill the other two and delete only their Raft files. Start all
three, and send _trust_local_log to home-2.
Expected: the index is served, or its documents remain in some file of a node. Actual: 404, and no node has a file with them.
--control creates the index before home-2 is killed.
"""
import contextlib
import glob
import pathlib
import random
import shutil

from _journal import IS_CONTROL, generate_value, index_documents

from common import call_api, count_documents, send_request, wait_until
from faults import get_health, list_node_names, run_fault_scenario


def check_trusted_log(cluster):
    port, survivor, generator = cluster.get_port("home-0"), cluster.get_port("home-2"), random.Random(1)
    documents = {serial: {"note": generate_value(generator)} for serial in range(200)}
    part = documents[100]["note"][5:-8].encode()

    def count_files():
        file_count = 0
        for path in glob.glob(cluster.directory + "/home-[0-9]/data/**", recursive=True):
            with contextlib.suppress(OSError):
                file_count += not path.endswith(".wal") and part in pathlib.Path(path).read_bytes()
        return file_count
    if IS_CONTROL:
        call_api(port, "PUT", "/orders?wait_for_active_shards=all")
    cluster.run_command("kill", "home-2")
    index_documents(port, "orders", documents)
    send_request(port, "POST", "/orders/_flush")
    wait_until(lambda: count_files() >= 2, 20, "two flushed copies")
    cluster.run_command("kill", "home")
    for name in ("home-0", "home-1"):
        shutil.rmtree(cluster.list_nodes(name)[0]["data_dir"] + "/raft")
    cluster.run_command("start", "home")
    wait_until(lambda: send_request(survivor, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")[0] == 200, 30, "the call")
    wait_until(lambda: all(send_request(cluster.get_port(name), "GET", "/_cluster/health")[1].get("number_of_nodes") == 3
                           for name in list_node_names(cluster)), 60, "three nodes have joined")
    wait_until(lambda: count_files() == 0, 15)
    result, file_count = count_documents(port, "orders")[:2], count_files()
    return result != (200, 200) and file_count == 0, f"count {result} of 200; files outside the log with the documents: {file_count}; health {get_health(port)}"


run_fault_scenario(check_trusted_log, 1, 3)
