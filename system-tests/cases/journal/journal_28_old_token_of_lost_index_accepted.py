"""A checkpoint token of the previous release is accepted although its index was lost in a restore.

Promise: A min_checkpoint read holds the token's write or gets 503.
Steps: back up a node of $CONVOY_PREVIOUS. Create "orders" with document 1 and keep the token. Restore the backup, upgrade the node,
create "orders" with document 2, and search it with the token.
Expected: 503. Actual: 200 without document 1.
--control upgrades the node before the backup, so that the token has version 2.
"""
import os

from _journal import IS_CONTROL, list_ids, save_snapshot

import common
from common import call_api, is_writable, send_request, wait_until
from faults import run_fault_scenario

CURRENT_LAUNCHER = common.LAUNCHER
common.LAUNCHER = os.environ.get("CONVOY_PREVIOUS", "CONVOY_PREVIOUS is not set")


def start_current_release(cluster, port):
    common.LAUNCHER = CURRENT_LAUNCHER
    cluster.run_command("start", "home-0")
    wait_until(lambda: send_request(port, "GET", "/_cluster/upgrade")[1].get("feature_level", 0) > 1 and is_writable(port), 60, "level 2")


def check_token(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/other/_doc/1", {"serial": 0})
    if IS_CONTROL:
        cluster.run_command("kill", "home-0")
        start_current_release(cluster, port)
    save_snapshot(cluster, "home")
    token = call_api(port, "PUT", "/orders/_doc/1", {"serial": 1})["_checkpoint"]
    cluster.run_command("kill", "home-0")
    cluster.restore_data("home")
    start_current_release(cluster, port)
    call_api(port, "PUT", "/orders/_doc/2?refresh=true", {"serial": 2})
    status, ids, detail = list_ids(port, "orders", f"min_checkpoint={token}")
    return status == 200 and "1" not in ids, f"the search with the token of document 1 got {status} with ids {ids}: {detail}"


run_fault_scenario(check_token, 1, 1)
