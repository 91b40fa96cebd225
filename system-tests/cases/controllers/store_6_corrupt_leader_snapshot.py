#!/usr/bin/env python3
"""A controller recovers from corrupt Raft files by itself, and a controller can be started empty.

Steps: make enough catalog changes for the Raft log to be purged, and restart the cluster. Change one byte of the running
Raft leader's snapshot. Start another controller with an empty disk.
Expected: the empty controller gets the metadata, and health turns green.
Actual: the leader sends the corrupt snapshot again and again without a delay, and the receiver keeps every rejected copy.
--control leaves the snapshot intact.
"""
import glob
import os
import sys

from common import call_api, wait_until
from faults import get_health, get_raft_leader, list_node_names, run_fault_scenario

PURGE_GAP_ENTRIES = 1024


def run_steps(cluster):
    port = cluster.get_port("home-0")
    # The log is purged at a stop, up to the segment of the current term.
    cluster.run_command("down")
    cluster.run_command("up")
    for value in range(PURGE_GAP_ENTRIES + 50):
        call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.max_shards": 100_000 + value}})
    cluster.run_command("down")
    cluster.run_command("up")
    leader = get_raft_leader(cluster)
    follower = next(name for name in list_node_names(cluster) if name != leader)
    if "--control" not in sys.argv:
        snapshots = glob.glob(cluster.list_nodes(leader)[0]["data_dir"] + "/raft/*/sm/snapshot.*[0-9][0-9]")
        with open(max(snapshots, key=os.path.getmtime), "r+b") as file:
            file.seek(100)
            damaged = bytes([file.read(1)[0] ^ 1])
            file.seek(100)
            file.write(damaged)
    cluster.run_command("kill", follower)
    cluster.erase_data(follower)
    cluster.run_command("start", follower, check=False)

    def count_log_ends():
        return len({entry["last_log_index"] for entry in call_api(cluster.get_port(leader), "GET", "/_cluster/controllers")["controllers"]})

    waited = wait_until(lambda: count_log_ends() == 1 and get_health(cluster.get_port(leader)) == "green", 20)
    rejected = glob.glob(cluster.list_nodes(follower)[0]["data_dir"] + "/raft/*/tmp/*/*.corrupt*")
    return waited is None, (f"seconds until {follower} replicates: {waited}; health {get_health(cluster.get_port(leader))}; "
                            f"it holds {len(rejected)} rejected snapshots of {sum(map(os.path.getsize, rejected))} bytes")


run_fault_scenario(run_steps, 1, 3)
