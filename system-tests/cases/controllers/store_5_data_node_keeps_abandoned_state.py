#!/usr/bin/env python3
"""A write that is acknowledged after `_trust_local_log` has revived the cluster is not lost.

Steps: with home-0 down, create an index whose only copy is on the data node home-3. Erase the Raft files of the other two
controllers, and revive the cluster from home-0 while home-3 keeps running. Make 100 catalog changes, write 100 events
through home-3, and restart it.
Expected: the events that were acknowledged after the revival are readable. The earlier index may be dropped.
Actual: home-3 applies the new deltas to the abandoned state and writes into the dropped index. Its restart deletes it.
--control restarts home-3 before the writes.
"""
import shutil
import sys

from common import call_api, count_documents, send_request, wait_until, write_events
from faults import run_fault_scenario

# A write that adds a field would ask the controllers, which do not know the index.
MAPPINGS = {"properties": {"@timestamp": {"type": "date"}, "serial": {"type": "long"}}}


def change_catalog(port, change_count):
    for value in range(change_count):
        call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.max_shards": 100_000 + value}})


def create_index_on(port, node_name):
    for number in range(8):
        index = f"orders-{number}"
        call_api(port, "PUT", f"/{index}", {"settings": {"number_of_replicas": 0}, "mappings": MAPPINGS})
        if call_api(port, "GET", f"/_cat/shards/{index}?format=json")[0]["node"] == node_name:
            return index
    raise RuntimeError(f"none of 8 indices was placed on {node_name}")


def is_green_apart_from_orphans(port):
    """A node reports the copy of the dropped index, which it has moved aside."""
    health = send_request(port, "GET", "/_cluster/health")[1]
    if not isinstance(health, dict) or "status" not in health:
        return False
    return health["status"] == "green" or (health["status"] == "yellow" and health["unassigned_shards"] == 0
                                           and {problem["check"] for problem in health["problems"]} == {"orphaned_copies"})


def run_steps(cluster):
    survivor_port, data_port = cluster.get_port("home-0"), cluster.get_port("home-3")

    def restart_data_node():
        cluster.run_command("kill", "home-3")
        for _ in range(5):
            cluster.run_command("start", "home-3", check=False)
            if wait_until(lambda: is_green_apart_from_orphans(data_port), 10):
                return
        raise RuntimeError("home-3 is not green after 5 starts")

    cluster.run_command("kill", "home-0")
    change_catalog(data_port, 15)
    index = create_index_on(data_port, "home-3")
    for name in ("home-1", "home-2"):
        cluster.run_command("kill", name)
        shutil.rmtree(cluster.list_nodes(name)[0]["data_dir"] + "/raft")
    cluster.run_command("start", "home", check=False)
    call_api(survivor_port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
    wait_until(lambda: send_request(survivor_port, "GET", "/_failover/writable")[0] == 200, 60, "the revived cluster takes writes")
    change_catalog(survivor_port, 100)
    # A supervisor restarts the nodes that have exited.
    cluster.run_command("start", "home", check=False)
    if "--control" in sys.argv:
        restart_data_node()
    acknowledged_count = len(write_events(data_port, index, range(100)))
    restart_data_node()
    status, count, _ = count_documents(survivor_port, index, "max_staleness=1s&allow_incomplete=true")
    if status not in (200, 404):
        raise RuntimeError(f"the count of {index} got status {status}")
    return (count or 0) < acknowledged_count, f"{acknowledged_count} events acknowledged after the revival; count: {(status, count)}"


run_fault_scenario(run_steps, 1, 4)
