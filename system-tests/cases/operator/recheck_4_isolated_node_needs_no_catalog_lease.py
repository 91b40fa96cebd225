"""An upgraded node that is isolated before the last node's upgrade acknowledges writes into a deleted index.

Promise: An acknowledged write survives. The catalog lease holds for each upgraded node while the controllers' leader is upgraded.
Steps: in a cluster of CONVOY_LAST_RELEASE, upgrade the two nodes that do not lead Raft. Isolate one that holds the only copy of an
index, and upgrade the last node. At feature level 3, delete that index and create it again. Write through the isolated node.
Expected: 503, or a document that can be read after the partition. Actual: 201, and the document is lost.
--control isolates the node after the last upgrade.
"""
import os
import pathlib
import signal
import sys

import common
from common import call_api, send_request, wait_until
from faults import get_health, get_raft_leader, list_node_names, run_fault_scenario

IS_CONTROL = "--control" in sys.argv
CURRENT = os.environ["CONVOY"]
SETTINGS = {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"serial": {"type": "long"}}}}


def is_running(process_directory):
    try:
        return bool((process_directory / "cmdline").read_bytes())
    except OSError:
        return False


def upgrade_node(cluster, name):
    """Stops the node with SIGTERM, because a controller that has crashed needs both others."""
    process = pathlib.Path("/proc", str(cluster.list_nodes(name)[0]["pid"]))
    os.kill(int(process.name), signal.SIGTERM)
    wait_until(lambda: not is_running(process), 40, f"{name} exits")
    cluster.run_command("kill", name)
    common.LAUNCHER = CURRENT
    cluster.run_command("start", name)


def wait_for_level(port):
    wait_until(lambda: send_request(port, "GET", "/_cluster/upgrade")[1].get("feature_level", 0) >= 3, 60, "feature level 3")


def check_write(cluster):
    leader = get_raft_leader(cluster)
    isolated, other = (name for name in list_node_names(cluster) if name != leader)
    port, isolated_port = cluster.get_port(other), cluster.get_port(isolated)
    for name in (other, isolated):
        upgrade_node(cluster, name)
        wait_until(lambda name=name: get_health(cluster.get_port(name)) == "green", 60, f"{name} is green")
    for number in range(6):
        call_api(port, "PUT", f"/parcels-{number}", SETTINGS)
    rows = call_api(port, "GET", "/_cat/shards?format=json")
    index = next(row["index"] for row in rows if row["node"] == isolated)
    call_api(isolated_port, "PUT", f"/{index}/_doc/0", {"serial": 0})
    if get_raft_leader(cluster) != leader:
        raise RuntimeError("an upgraded node leads Raft")
    if not IS_CONTROL:
        cluster.run_command("partition", isolated, "home")
    upgrade_node(cluster, leader)
    wait_for_level(port)
    if IS_CONTROL:
        wait_for_level(isolated_port)
        cluster.run_command("partition", isolated, "home")
    call_api(port, "DELETE", "/" + index)
    call_api(port, "PUT", "/" + index, SETTINGS)
    old_status = send_request(isolated_port, "GET", f"/{index}/_count?timeout=3s")[0]
    write_status = send_request(isolated_port, "PUT", f"/{index}/_doc/1?timeout=3s", {"serial": 1})[0]
    cluster.run_command("heal")
    wait_for_level(isolated_port)
    read_status = send_request(port, "GET", f"/{index}/_doc/1")[0]
    return write_status == 201 and read_status == 404, (
        f"the isolated node answered a count with {old_status} and the write with {write_status}; a later get got {read_status}")


common.LAUNCHER = os.environ.get("CONVOY_LAST_RELEASE", "CONVOY_LAST_RELEASE is not set")
run_fault_scenario(check_write, 1, 3)
