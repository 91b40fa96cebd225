#!/usr/bin/env python3
"""A restricted follower that is promoted after its leader was restored to below its epoch keeps the health problem `following`.

Promise: health lists each problem, and its remedy ends it.
Steps: those of core-4. Kill home, promote west with force, and send it accept_loss.
--control does not restore home.
"""
from _restricted import IS_CONTROL, TIMEOUT_SECONDS, restrict_west, retry_request, search_ids

from common import Cluster, run_scenario, send_request, wait_until


def get_epoch(port: int) -> int:
    return send_request(port, "GET", "/_failover")[1].get("epoch", 0)


def check_promotion(cluster: Cluster) -> tuple[bool, str]:
    ports = restrict_west(cluster, ("west",))
    home, west = ports["home"], ports["west"]

    def has_problem() -> bool:
        return "was restored to below" in str(send_request(west, "GET", "/_cluster/health")[1])

    retry_request(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: search_ids(west, "orders")[1], TIMEOUT_SECONDS, "west follows")
    cluster.run_command("kill", "home-0")
    cluster.save_data("home")
    cluster.run_command("start", "home-0")
    for epoch in (2, 3):
        retry_request(home, "POST", "/_failover/mark_restored")
        wait_until(lambda epoch=epoch: get_epoch(home) >= epoch and get_epoch(west) >= epoch, TIMEOUT_SECONDS, f"both are in epoch {epoch}")
        retry_request(home, "POST", "/_failover/accept_loss")
    cluster.run_command("kill", "home-0")
    if not IS_CONTROL:
        cluster.restore_data("home")
        cluster.run_command("start", "home-0")
        retry_request(home, "POST", "/_failover/mark_restored")
        wait_until(has_problem, TIMEOUT_SECONDS, "west reports the restored leader")
        cluster.run_command("kill", "home-0")
    retry_request(west, "POST", "/_failover/promote?force=true")
    retry_request(west, "POST", "/_failover/accept_loss")
    retry_request(west, "PUT", "/orders/_doc/2", {"serial": 2})
    is_stuck = wait_until(lambda: not has_problem(), 20) is None
    health = send_request(west, "GET", "/_cluster/health")[1]
    return is_stuck, f"west leads and is {health.get('status')} with the problems {health.get('problems')}"


run_scenario(check_promotion)
