#!/usr/bin/env python3
"""A controller recovers from corrupt Raft files by itself.

Steps: stop the cluster, zero the first sector of the Raft snapshot of home-0, and start the cluster.
Expected: home-0 moves its Raft files aside and copies the metadata again, as it does for damage after the first byte.
Actual: the first byte is taken for an unknown format version before any checksum is verified, and every start fails.
--control zeroes the same sector except its first byte.
"""
import glob
import os
import signal
import sys

from common import wait_until
from faults import get_health, run_fault_scenario

SECTOR_BYTES = 512


def stop_nodes(cluster):
    """Sends SIGTERM to every node. Unlike `down`, this leaves the link emulator running, which `start` needs."""
    pids = [node["pid"] for node in cluster.list_nodes()]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(os.path.exists(f"/proc/{pid}/cwd") for pid in pids), 60, "the nodes exit")
    cluster.run_command("kill", "home")


def run_steps(cluster):
    port = cluster.get_port("home-0")
    stop_nodes(cluster)
    (snapshot,) = [path for path in glob.glob(cluster.list_nodes("home-0")[0]["data_dir"] + "/raft/*/sm/*") if not path.endswith(".md5")]
    offset = 1 if "--control" in sys.argv else 0
    with open(snapshot, "r+b") as file:
        file.seek(offset)
        file.write(bytes(min(SECTOR_BYTES, os.path.getsize(snapshot)) - offset))
    for _ in range(2):
        cluster.run_command("start", "home", check=False)
        if wait_until(lambda: get_health(port) == "green", 15):
            return False, "home-0 has rejoined"
    return True, f"home-0 does not rejoin after two starts: health {get_health(port)}"


run_fault_scenario(run_steps, 1, 3)
