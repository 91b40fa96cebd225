#!/usr/bin/env python3
"""After a rollback to 0.4.0 and another upgrade, the only controller takes a damaged Raft entry for a torn one, and drops acknowledged changes.

Promise: the only controller refuses to start on corrupt Raft files, and changes nothing (controller.md).
Steps: a data node of 0.4.0 holds the feature level back. Upgrade the controller and roll it back, which leaves `raft/synced` behind.
Put a lifecycle policy 20 times, with a growing min_age. Kill the controller, invert one byte in the Raft log, and start the new release.
Expected: the controller exits, or has the last policy.
Actual: it discards every entry from the damaged one on, and serves an earlier policy with green health.
--control leaves out the first upgrade.
"""
import glob
import os
import pathlib

from _operations import IS_CONTROL, Deployment, run_case, start_nodes, wait_for_green
from common import call_api, log_message, wait_until
from faults import skip_case
from scenarios import flip_byte

PREVIOUS_LAUNCHER = os.environ.get("CONVOY_LEVEL_4_RELEASE") or skip_case("set CONVOY_LEVEL_4_RELEASE to the launcher of 0.4.0")
CHANGE_COUNT = 20


def read_log_end(path: str) -> int:
    return len(pathlib.Path(path).read_bytes().rstrip(b"\0"))


def upgrade_after_rollback(deployment: Deployment) -> tuple[bool, str]:
    controller, data_node = nodes = deployment.create_nodes(2, 1)
    start_nodes(nodes, PREVIOUS_LAUNCHER)
    if not IS_CONTROL:
        controller.stop()
        start_nodes([controller])
    controller.stop()
    start_nodes([controller], PREVIOUS_LAUNCHER)
    wait_for_green(controller.port)
    for days in range(1, CHANGE_COUNT + 1):
        call_api(controller.port, "PUT", "/_ilm/policy/orders", {
            "policy": {"phases": {"delete": {"min_age": f"{days}d", "actions": {"delete": {}}}}}})
        if days == CHANGE_COUNT // 2:
            [segment_path] = glob.glob(controller.data_directory + "/raft/*/current/log_inprogress_*")
            damage_offset = read_log_end(segment_path) - 20
    controller.kill()
    data_node.stop()
    flip_byte(segment_path, damage_offset)
    controller.start()
    wait_until(lambda: controller.has_joined() or not controller.is_running(), 60, "the controller joins or exits")
    if not controller.is_running():
        return False, f"the controller exits with status {controller.process.returncode}"
    log_message(*controller.find_log_lines("interrupted write"))
    start_nodes([data_node])
    wait_for_green(controller.port)
    min_age = call_api(controller.port, "GET", "/_ilm/policy/orders")["orders"]["policy"]["phases"]["delete"]["min_age"]
    return min_age != f"{CHANGE_COUNT}d", f"health is green, and min_age is {min_age} after {CHANGE_COUNT}d was acknowledged"


run_case(upgrade_after_rollback)
