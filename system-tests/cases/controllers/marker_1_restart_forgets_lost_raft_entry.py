#!/usr/bin/env python3
"""Two controllers whose Raft logs have lost their ends forget that at their next restart, and undo an acknowledged change.

Promise: committed metadata is lost only on an operator's `_trust_local_log?accept_data_loss=true` (controller.md).
Steps: three controllers. Kill C, and save the log segments of A and B. They acknowledge a min_age of 365 days. Kill them, and put
the saved segments back, which end at an entry. Start and kill each of the two alone, and then start all three.
Expected: the policy has 365 days, or the cluster waits for an operator. Actual: it starts with the former policy.
--control leaves out the first start.
"""
from __future__ import annotations

import os
import pathlib
import signal

from common import Cluster, call_api, is_writable, send_request, wait_until
from scenarios import IS_CONTROL, put_policy, require_condition, run_case, wait_for_green


def check_policy(cluster: Cluster, port: int) -> tuple[bool, str]:
    put_policy(port, "keep", "1d")
    wait_for_green(port)
    cluster.run_command("kill", "home-2")
    require_condition(wait_until(lambda: send_request(port, "PUT", "/first")[0] in (200, 400), 60) is not None, "two controllers commit")
    nodes = [cluster.list_nodes(name)[0] for name in ("home-0", "home-1")]
    segments = {path: path.read_bytes() for node in nodes for path in pathlib.Path(node["data_dir"]).glob("raft/*/current/log_*")}
    put_policy(port, "keep", "365d")
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    for node in nodes:
        cluster.run_command("kill", node["name"])
        for path in pathlib.Path(node["data_dir"]).glob("raft/*/current/log_*"):
            path.unlink()
    for path, content in segments.items():
        path.write_bytes(content)
    for name in [] if IS_CONTROL else [node["name"] for node in nodes]:
        cluster.run_command("start", name, check=False)
        wait_until(lambda node_port=cluster.get_port(name): send_request(node_port, "GET", "/_cluster/controllers")[0] == 200, 60, f"{name} answers")
        cluster.run_command("kill", name)
    cluster.run_command("start", "home", check=False)

    def is_answering() -> bool:
        return is_writable(port) and send_request(port, "GET", "/_ilm/policy/keep")[0] == 200

    def is_asking_for_operator() -> bool:
        controllers = send_request(port, "GET", "/_cluster/controllers")[1].get("controllers", [])
        return any("_trust_local_log" in (controller.get("problem") or "") for controller in controllers)

    wait_until(lambda: is_answering() or is_asking_for_operator(), 120, "the cluster answers, or asks for an operator")
    if wait_until(is_answering, 15) is None:
        call_api(port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
        for name in ("home-1", "home-2"):
            send_request(cluster.get_port(name), "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
        wait_until(is_answering, 90, "the cluster answers on the operator's word")
        return False, "the cluster waited for an operator"
    min_age = call_api(port, "GET", "/_ilm/policy/keep")["keep"]["policy"]["phases"]["delete"]["min_age"]
    return min_age != "365d", f"the policy has the min_age {min_age} after 365d was acknowledged"


run_case(check_policy, region_count=1, node_count=3)
