"""A shard whose voters are all running takes no writes while a search replica is down, because a voter's disk was once replaced.

Promises: A search replica never votes. If two of three nodes crash, the shard waits for both, and not for any other node.
Steps: a shard has three voters, and a search replica on home-3. Replace the disk of the voter home-0, and wait until health is green.
Kill home-1, home-2 and home-3, and start the two voters again. Several indices are used, so that home-0 is the candidate in one.
Expected: every shard elects a primary. Actual: where home-0 is the candidate, "the repair waits for the records of node [home-3]".
--control restarts home-0 on its own disk.
"""
import time

from _writes import IS_CONTROL, list_copies, wait_for_green

from common import call_api, send_request, wait_until
from faults import count_log_lines, get_health, run_fault_scenario

INDEX_COUNT = 12


def is_writable_index(port, index):
    return send_request(port, "POST", f"/{index}/_doc?timeout=1s", {"serial": 1})[0] == 201


def run_case(cluster):
    port = cluster.get_port("home-0")
    indices = [f"parcels-{number}" for number in range(INDEX_COUNT)]
    for index in indices:
        call_api(port, "PUT", f"/{index}", {"settings": {"number_of_replicas": 2, "number_of_search_replicas": 1}})
        call_api(port, "POST", f"/{index}/_doc", {"serial": 0})
    wait_for_green(port)
    cluster.run_command("kill", "home-0")
    if not IS_CONTROL:
        cluster.erase_data("home-0")
    cluster.run_command("start", "home-0")
    wait_for_green(port)
    time.sleep(10)
    indices = [index for index in indices
               if any(copy["node"] == "home-3" and copy["role"] == "search" for copy in list_copies(port, index))]
    if not indices or not all(is_writable_index(port, index) for index in indices):
        raise RuntimeError(f"no writable index has its search replica on home-3: {indices}")
    for node_name in ("home-3", "home-1", "home-2"):
        cluster.run_command("kill", node_name)
    for node_name in ("home-1", "home-2"):
        cluster.run_command("start", node_name, check=False)
    wait_until(lambda: all(is_writable_index(port, index) for index in indices), 40)
    blocked_indices = [index for index in indices if not is_writable_index(port, index)]
    return bool(blocked_indices), (
        f"{len(blocked_indices)} of {len(indices)} indices with three running voters take no write after 40 s; health {get_health(port)}; "
        f"log lines that wait for home-3: {count_log_lines(cluster, 'waits for the records of node [home-3]')}")


run_fault_scenario(run_case, 1, 4)
