#!/usr/bin/env python3
"""Promise: a 201 means that the write is on a majority of its shard's copies, and it survives a failover of the primary.

Steps: back up the leader's three disks. Restart its nodes one at a time, and write through each. Restore the backup without
`mark_restored`, which passes for a restart, and wait until the follower has returned the writes. Pause the primary's node, and
write a new document through each other node, so that those requests are retried on the next primary.
Expected: each document that gets 201 is stored.
Actual: the retries are taken for requests from before the restore, get those requests' results, and store nothing.
--control sends `mark_restored` and `accept_loss` after the restore.
"""
import concurrent.futures
import glob
import os
import signal

from _store_proxy import IS_CONTROL, find_primary, wait_for_green

from common import call_api, count_documents, is_writable, log_message, send_request, wait_until
from faults import list_node_names, run_fault_scenario

WRITES_PER_NODE = 10


def run_steps(cluster):
    ports = {name: cluster.get_port(name) for name in list_node_names(cluster)}
    port, follower_port = ports["home-0"], cluster.get_port("east")
    call_api(port, "PUT", "/orders/_doc/first", {"serial": 0})
    wait_for_green(port)
    wait_until(lambda: count_documents(follower_port, "orders")[1] == 1, 30, "east follows the index")
    cluster.run_command("pause", "home")
    cluster.save_data("home")
    cluster.run_command("resume", "home")
    for name in ports:
        os.kill(cluster.list_nodes(name)[0]["pid"], signal.SIGTERM)
        wait_until(lambda: not is_running(cluster.list_nodes(name)[0]["pid"]), 30, f"{name} exits")  # noqa: B023
        cluster.run_command("start", name)
        wait_for_green(ports[name])
    for name, node_port in ports.items():
        for serial in range(WRITES_PER_NODE):
            call_api(node_port, "PUT", f"/orders/_doc/old-{name}-{serial}", {"serial": serial})
    old_count = 1 + WRITES_PER_NODE * len(ports)
    wait_until(lambda: count_documents(follower_port, "orders")[1] == old_count, 30, "east has every write")

    cluster.run_command("kill", "home")
    cluster.restore_data("home")
    # A position from after the backup would reveal the restore.
    for path in glob.glob(cluster.directory + "/home-store/**/boot-position-*", recursive=True):
        os.remove(path)
    cluster.run_command("start", "home")
    if IS_CONTROL:
        call_api(port, "POST", "/_failover/mark_restored")
    wait_until(lambda: is_writable(port) and count_documents(port, "orders")[1] == old_count, 60, "home has every write again")
    if IS_CONTROL:
        call_api(port, "POST", "/_failover/accept_loss")
    wait_for_green(port)

    primary = find_primary(port, "orders")
    writers = [name for name in ports if name != primary]
    cluster.run_command("pause", primary)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        responses = list(executor.map(
            lambda name: send_request(ports[name], "PUT", f"/orders/_doc/new-{name}", {"serial": -1}, timeout=70), writers))
    cluster.run_command("resume", primary)
    log_message(*responses)
    wait_for_green(port)
    acknowledged_ids = [f"new-{name}" for name, (status, _) in zip(writers, responses) if status in (200, 201)]
    if not acknowledged_ids:
        raise RuntimeError("no write was acknowledged while the primary was paused")
    lost_ids = [name for name in acknowledged_ids if send_request(port, "GET", f"/orders/_doc/{name}")[0] == 404]
    return bool(lost_ids), f"{len(lost_ids)} of {len(acknowledged_ids)} documents that were acknowledged after the restore get 404"


def is_running(pid):
    try:
        with open(f"/proc/{pid}/stat") as file:
            return file.read().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


run_fault_scenario(run_steps, 2, 3)
