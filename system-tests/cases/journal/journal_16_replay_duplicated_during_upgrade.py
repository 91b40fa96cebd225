"""An upgraded leader stores a replayed event twice for as long as one follower runs the previous release.

Promise: A replayed create is stored once while it is retained.
Steps: start two regions of $CONVOY_PREVIOUS, and upgrade home. Create an event with an id, roll the stream over 11 times, and replay it.
Expected: 409 or 503, and one copy. Actual: 201, and two copies, also after the upgrade has ended.
--control upgrades east too before the event.
"""
import os

from _journal import IS_CONTROL, list_ids

import common
from common import STREAM_TEMPLATE, call_api, count_documents, is_reconciled, is_writable, send_request, wait_until, write_events
from faults import run_fault_scenario

CURRENT_LAUNCHER = common.LAUNCHER
common.LAUNCHER = os.environ.get("CONVOY_PREVIOUS", "CONVOY_PREVIOUS is not set")


def upgrade_node(cluster, name):
    cluster.run_command("kill", name)
    common.LAUNCHER = CURRENT_LAUNCHER
    cluster.run_command("start", name)


def finish_upgrade(cluster, home):
    upgrade_node(cluster, "east-0")
    wait_until(lambda: send_request(home, "GET", "/_cluster/upgrade")[1].get("feature_level", 0) > 1 and is_reconciled(home), 60, "level 2")


def check_replay(cluster):
    home = cluster.get_port("home")
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    write_events(home, "ev-a", [0])
    wait_until(lambda: count_documents(cluster.get_port("east"), "ev-a")[1] == 1, 30, "east follows")
    upgrade_node(cluster, "home-0")
    wait_until(lambda: is_writable(home), 40, "home takes writes")
    if IS_CONTROL:
        finish_upgrade(cluster, home)
    level = call_api(home, "GET", "/_cluster/upgrade")["feature_level"]
    if write_events(home, "ev-a", [1], use_ids=True) != [1]:
        raise RuntimeError("the event was not acknowledged")
    for serial in range(100, 111):
        call_api(home, "POST", "/ev-a/_rollover")
        write_events(home, "ev-a", [serial])
    is_stored_again = bool(write_events(home, "ev-a", [1], use_ids=True, timeout=10))
    if not IS_CONTROL:
        finish_upgrade(cluster, home)
    wait_until(lambda: list_ids(home, "ev-a")[0] == 200, 40, "a complete read")
    copy_count = list_ids(home, "ev-a")[1].count("c1")
    return copy_count != 1, f"the replay at feature level {level} got 201: {is_stored_again}; copies after the upgrade: {copy_count}"


run_fault_scenario(check_replay, 2, 1)
