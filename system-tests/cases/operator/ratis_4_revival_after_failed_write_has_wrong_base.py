"""Promise: after `_trust_local_log`, a controller that returns with lost changes moves its files aside and copies the metadata.

Steps: three controllers. S misses 10 catalog changes, R stops cleanly, and E loses its disk. Send `_trust_local_log` to S and E. S wins the
election, but cannot write `raft/members` for 3 s, as on a full disk. Then write 100 events to a new index. R returns.
Kill E, which leaves a majority.
Expected: R moves its files to raft-abandoned-*, and S and R serve the events.
Actual: R keeps the abandoned snapshot, and the cluster does not survive the loss of E.
--control lets every write succeed.
"""
import glob
import pathlib
import shutil
import time

from _operations import IS_CONTROL, get_count, get_raft_leader, run_case, start_nodes, store_events, wait_for_green

from common import call_api, log_message, send_request, wait_until


def run_steps(deployment):
    def list_controllers(node):
        return send_request(node.port, "GET", "/_cluster/controllers")[1].get("controllers", [])

    def get_last_index():
        return next((entry["last_log_index"] for entry in list_controllers(survivor) if entry["name"] == survivor.name), -1)

    def trust_log(node):
        wait_until(lambda: list_controllers(node), 90, f"{node.name} opens its port")
        call_api(node.port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")

    def put_templates(node, prefix, template_count):
        for number in range(template_count):
            call_api(node.port, "PUT", f"/_index_template/{prefix}-{number}", {"index_patterns": [f"{prefix}-{number}"]})

    nodes = deployment.create_nodes(3, 3)
    start_nodes(nodes)
    wait_for_green(nodes[0].port)
    leader_name = get_raft_leader(nodes[0].port)
    survivor, returning, emptied = sorted(nodes, key=lambda node: node.name == leader_name)
    survivor.kill()
    put_templates(returning, "missed", 10)
    returning.stop()
    emptied.kill()
    shutil.rmtree(emptied.data_directory)
    survivor.start()
    emptied.start()
    wait_until(lambda: get_last_index() > 0, 90, "the survivor opens its port")
    base_index = get_last_index()
    temporary_path = pathlib.Path(survivor.data_directory, "raft", "members.tmp")
    if not IS_CONTROL:
        temporary_path.mkdir()
    trust_log(emptied)
    trust_log(survivor)
    wait_until(lambda: get_last_index() > base_index, 40, "the survivor wins the election")
    if not IS_CONTROL:
        time.sleep(3)
        temporary_path.rmdir()
    wait_until(lambda: survivor.has_joined() and emptied.has_joined(), 60, "the revived nodes join")
    store_events(survivor.port, "after", range(100))
    put_templates(survivor, "later", 30)

    returning.start()
    wait_until(returning.has_joined, 60, "the third node joins")
    wait_until(lambda: len({entry["last_log_index"] for entry in list_controllers(survivor)}) == 1, 15)
    wait_until(lambda: send_request(survivor.port, "GET", "/_cluster/health")[1].get("status") == "green", 15)
    health = send_request(survivor.port, "GET", "/_cluster/health")[1].get("status")
    log_message("last log indices:", {entry["name"]: entry["last_log_index"] for entry in list_controllers(survivor)})
    is_abandoned = bool(glob.glob(returning.data_directory + "/raft-abandoned-*"))
    emptied.kill()
    time.sleep(6)
    change_status = send_request(survivor.port, "PUT", "/_index_template/last", {"index_patterns": ["last"]}, timeout=20)[0]
    return not is_abandoned or change_status != 200, (
        f"R moved its files aside: {is_abandoned}; health was {health}; without E, a catalog change got {change_status} "
        f"and a count {get_count(survivor.port, 'after')}")


run_case(run_steps)
