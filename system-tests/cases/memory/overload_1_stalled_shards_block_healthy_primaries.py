#!/usr/bin/env python3
"""Promise: writes continue while a backup is slow or down.

Steps: on four nodes, select up to eight indices with the same primary and backups, and two healthy indices with that
primary: one with a single copy, and one that keeps two of its three. Kill both backups; the controllers keep their
majority. Send each selected index 48 MB of random data with timeout=200ms, and then write to the healthy ones for 30 s.
--hang blocks the fsync of the backups' logs instead. The control kills one backup.
Expected: the healthy indices store the writes.
Actual: they get 429, until the other shards have a majority again.
"""
import collections
import concurrent.futures
import sys
import tempfile
import time

from _memory import IS_CONTROL, build_random_bulk, check_survival, create_index, list_placements, run_case, send_and_discard, wait_until_green

from common import call_api, log_message, wait_until
from faults import FSYNC_HANG, preload_fsync_shim, set_fsync_delay

IS_HANG = "--hang" in sys.argv


def select_indices(placements):
    """Returns (backups, their indices, healthy indices). home-3 is the only node that is no controller."""
    groups = collections.defaultdict(list)
    for name, (primary, backups) in placements.items():
        groups[primary, frozenset(backups)].append(name)
    candidates = [(backups, names[:8], [others[0] for key, others in groups.items() if key[0] == primary and key[1] != backups])
                  for (primary, backups), names in groups.items() if "home-3" in backups]
    return max(candidates, key=lambda candidate: (len(candidate[1]), len(candidate[2])))


def run_scenario(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.routing.rebalance.enable": "none"}})
    for number in range(8):
        create_index(port, f"single-{number}", number_of_replicas=0)
    for number in range(60):
        create_index(port, f"replicated-{number}")
    wait_until_green(port)
    time.sleep(3)
    placements = list_placements(port)
    backups, blocked_indices, healthy_indices = select_indices(placements)
    log_message("blocked:", blocked_indices, "healthy:", {name: placements[name] for name in healthy_indices})
    if len(blocked_indices) < 4 or not healthy_indices:
        raise RuntimeError("too few indices share a primary's node")
    port = cluster.get_port(placements[blocked_indices[0]][0])
    bodies = [build_random_bulk(3_000_000) for _ in range(16)]

    def is_stored(index, timeout="2s", body=bodies[0]):
        responses[index] = send_and_discard(port, "POST", f"/{index}/_bulk?filter_path=errors,error.reason&timeout={timeout}", body)
        return '"errors":false' in responses[index][2]

    responses = {}
    for index in blocked_indices + healthy_indices:
        wait_until(lambda: is_stored(index, "60s"), 60, f"the first write to {index}")
    for backup in ["home-3"] if IS_CONTROL else backups:
        if IS_HANG:
            set_fsync_delay(cluster, backup, FSYNC_HANG, "/wal/")
        else:
            cluster.run_command("kill", backup)
    wait_until(lambda: all(map(is_stored, healthy_indices)), 60, "a write to the healthy indices after the fault")
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        for index in blocked_indices:
            list(executor.map(lambda body: is_stored(index, "200ms", body), bodies))
            log_message(index, responses[index])
            # A stalled shard holds its requests for 10 s, which would refuse the next shard's.
            time.sleep(4)
    is_refused = wait_until(lambda: all(map(is_stored, healthy_indices)), 30) is None
    is_violated, summary = check_survival(cluster, f"the healthy indices answered {[responses[name] for name in healthy_indices]}", 0)
    return is_violated or is_refused, summary


with tempfile.TemporaryDirectory(prefix="convoy-shim-") as build_directory:
    if IS_HANG:
        preload_fsync_shim(build_directory)
    run_case(run_scenario, node_count=4)
