#!/usr/bin/env python3
"""One controller's old disk and another's lost Raft files undo an acknowledged policy change unnoticed.

Promise: committed metadata is lost only on an operator's `_trust_local_log?accept_data_loss=true` (controller.md).
Steps: three controllers, and an index whose policy deletes it at the age of 100 s. Kill C and take a snapshot of A's disk. A and B acknowledge
a min_age of 365 days. Kill them. A returns from the snapshot, B with corrupt Raft files, and C as it was.
Expected: the policy has 365 days, or the cluster waits for an operator. Actual: it starts with the former policy, and deletes the index.
A second run removes B's raft directory in place of corrupting it. --control leaves B's Raft files intact.
"""
from __future__ import annotations

import os
import pathlib
import shutil
import signal
import sys

from common import Cluster, call_api, count_documents, is_writable, send_request, start_cluster, wait_until
from power import run_case

IS_CONTROL = "--control" in sys.argv


def put_policy(port: int, min_age: str) -> None:
    call_api(port, "PUT", "/_ilm/policy/keep", {"policy": {"phases": {"delete": {"min_age": min_age, "actions": {"delete": {}}}}}})


def damage_raft_files(raft_directory: pathlib.Path, is_missing: bool) -> None:
    if is_missing:
        shutil.rmtree(raft_directory)
        return
    for path in raft_directory.rglob("log_*"):
        with open(path, "r+b") as file:
            file.seek(64)
            file.write(b"\xa5" * 256)


def run_scenario(cluster: Cluster, is_missing: bool) -> tuple[bool, str]:
    port = cluster.get_port("home")
    wait_until(lambda: is_writable(port), 90, "home is writable")
    put_policy(port, "100s")
    call_api(port, "PUT", "/orders", {"settings": {"index.lifecycle.name": "keep"}})
    call_api(port, "PUT", "/orders/_doc/1", {"n": 1})
    call_api(port, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")
    cluster.run_command("kill", "home-2")
    call_api(port, "PUT", "/orders/_doc/2", {"n": 2})
    restored, damaged = cluster.list_nodes("home-0")[0], cluster.list_nodes("home-1")[0]
    os.kill(restored["pid"], signal.SIGSTOP)
    cluster.save_data("home-0")
    os.kill(restored["pid"], signal.SIGCONT)
    put_policy(port, "365d")
    for node in (restored, damaged):
        os.kill(node["pid"], signal.SIGKILL)
    for node in (restored, damaged):
        cluster.run_command("kill", node["name"])
    cluster.restore_data("home-0")
    if not IS_CONTROL:
        damage_raft_files(pathlib.Path(damaged["data_dir"]) / "raft", is_missing)
    cluster.run_command("start", "home")

    def is_answering() -> bool:
        return is_writable(port) and send_request(port, "GET", "/_ilm/policy/keep")[0] == 200

    def is_asking_for_operator() -> bool:
        controllers = send_request(port, "GET", "/_cluster/controllers")[1].get("controllers", [])
        return any("_trust_local_log" in (controller.get("problem") or "") for controller in controllers)

    wait_until(lambda: is_answering() or is_asking_for_operator(), 120, "the cluster answers, or asks for an operator")
    if wait_until(is_answering, 15) is None:
        return False, "the cluster waits for an operator"
    min_age = call_api(port, "GET", "/_ilm/policy/keep")["keep"]["policy"]["phases"]["delete"]["min_age"]
    if min_age == "365d":
        return False, "the policy has the acknowledged min_age of 365d"
    wait_until(lambda: count_documents(port, "orders")[0] == 200, 30)
    health = send_request(port, "GET", "/_cluster/health?wait_for_status=green&timeout=15s")[1]
    wait_until(lambda: count_documents(port, "orders")[0] == 404, 110)
    return True, (f"the policy has the min_age {min_age} after 365d was acknowledged; health was {health.get('status')} with the problems "
                  f"{[problem['check'] for problem in health.get('problems', [])]}; a count of the index then got {count_documents(port, 'orders')[0]}")


def run_on_new_cluster(is_missing: bool) -> tuple[bool, str]:
    with start_cluster(region_count=1, node_count=3) as cluster:
        return run_scenario(cluster, is_missing)


run_case(lambda: run_on_new_cluster(False), lambda: run_on_new_cluster(True))
