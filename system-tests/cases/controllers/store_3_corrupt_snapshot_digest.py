#!/usr/bin/env python3
"""A controller recovers from corrupt Raft files by itself.

Steps: make enough catalog changes for the Raft log to be purged. Stop the cluster, change one byte of the digest file of a
snapshot of home-0, and start the cluster. Restart the Raft leader until home-0 is elected.
Expected: home-0 copies the metadata again, and the cluster takes catalog changes after each restart.
Actual: home-0 starts without its snapshot and applies no entry. As the leader it never becomes ready or steps down.
--control leaves the digest file intact.
"""
import glob
import os
import signal
import sys

from common import call_api, send_request, wait_until
from faults import get_health, get_raft_leader, run_fault_scenario

PURGE_GAP_ENTRIES = 1024


def change_catalog(port, value):
    return send_request(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.max_shards": 100_000 + value}}, 10)[0] == 200


def stop_nodes(cluster):
    """Sends SIGTERM to every node. Unlike `down`, this leaves the link emulator running, which `start` needs."""
    pids = [node["pid"] for node in cluster.list_nodes()]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(os.path.exists(f"/proc/{pid}/cwd") for pid in pids), 60, "the nodes exit")
    cluster.run_command("kill", "home")


def run_steps(cluster):
    port = cluster.get_port("home-0")
    # The log is purged at a stop, up to the segment of the current term.
    cluster.run_command("down")
    cluster.run_command("up")
    for value in range(PURGE_GAP_ENTRIES + 50):
        call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.max_shards": 100_000 + value}})
    stop_nodes(cluster)
    if "--control" not in sys.argv:
        with open(min(glob.glob(cluster.list_nodes("home-0")[0]["data_dir"] + "/raft/*/sm/*.md5")), "r+b") as file:
            file.write(b"z")
    cluster.run_command("start", "home", check=False)
    for attempt in range(6):
        if wait_until(lambda value=attempt: change_catalog(port, value), 30) is None:
            controllers = send_request(port, "GET", "/_cluster/controllers")[1]
            return True, f"no catalog change for 30 s with all three nodes running: health {get_health(port)}, {controllers}"
        wait_until(lambda: get_health(port) == "green", 60, "green health")
        leader = get_raft_leader(cluster)
        if leader == "home-0":
            return False, "home-0 leads and takes catalog changes"
        cluster.run_command("kill", leader)
        cluster.run_command("start", leader, check=False)
    raise RuntimeError("home-0 was not elected in 6 elections")


run_fault_scenario(run_steps, 1, 3)
