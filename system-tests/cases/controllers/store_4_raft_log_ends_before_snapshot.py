#!/usr/bin/env python3
"""A controller recovers from corrupt Raft files by itself.

Steps: stop the cluster, truncate the open Raft log segment of home-0 to half its length, and start the cluster.
Wait up to 30 s for green health, and kill one of the other two nodes.
Expected: home-0 copies the metadata again, and the two remaining controllers take a catalog change.
Actual: home-0 refuses every entry with "gap between entries". The kill leaves no Raft leader.
--control leaves the segment intact.
"""
import glob
import os
import signal
import sys

from common import call_api, send_request, wait_until
from faults import get_health, run_fault_scenario

SETTINGS = {"persistent": {"cluster.max_shards": 100_000}}


def stop_nodes(cluster):
    """Sends SIGTERM to every node. Unlike `down`, this leaves the link emulator running, which `start` needs."""
    pids = [node["pid"] for node in cluster.list_nodes()]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(os.path.exists(f"/proc/{pid}/cwd") for pid in pids), 60, "the nodes exit")
    cluster.run_command("kill", "home")


def run_steps(cluster):
    port = cluster.get_port("home-1")
    for _ in range(30):
        call_api(port, "PUT", "/_cluster/settings", SETTINGS)
    stop_nodes(cluster)
    if "--control" not in sys.argv:
        (segment,) = glob.glob(cluster.list_nodes("home-0")[0]["data_dir"] + "/raft/*/current/log_inprogress_*")
        os.truncate(segment, os.path.getsize(segment) // 2)
    cluster.run_command("start", "home", check=False)
    wait_until(lambda: send_request(port, "PUT", "/_cluster/settings", SETTINGS, 10)[0] == 200, 60, "a Raft leader")
    wait_until(lambda: get_health(port) == "green", 30)
    health = get_health(port)
    controllers = call_api(port, "GET", "/_cluster/controllers")["controllers"]
    log_ends = {controller["name"]: controller["last_log_index"] for controller in controllers}
    cluster.run_command("kill", "home-2")
    waited = wait_until(lambda: send_request(port, "PUT", "/_cluster/settings", SETTINGS, 10)[0] == 200, 30)
    return waited is None, f"health {health} with log ends {log_ends}; seconds until a catalog change without home-2: {waited}"


run_fault_scenario(run_steps, 1, 3)
