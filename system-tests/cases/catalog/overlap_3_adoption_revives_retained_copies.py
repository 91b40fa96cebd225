"""The documents of a deleted index return if the leader adopts a joiner's unfollowed copy while it retains its own copies.

Promise: A deleted index's documents stay deleted. A group adopts only the documents that the joiner holds.
Steps: east unfollows home's `orders`, deletes id 1 and writes id 100. Home writes id 50. While west is cut off, home's policy deletes `orders`.
Then east joins a group with home, after copying and deleting its index if the group refuses it.
Expected: `orders*` has the documents of east's copy. Actual: it also has ids 1 and 50.
--control leaves west connected.
"""
from _local_indices import IS_CONTROL, put_documents, put_policy, wait_for_count
from _three_regions import REGIONS, enter_group_after_copying, follow_without_group, unfollow_index

from common import call_api, send_request, wait_until
from faults import run_fault_scenario


def list_markers(port):
    """Returns nothing while the adopted shard has not started."""
    hits = send_request(port, "GET", "/orders*/_search")[1].get("hits", {}).get("hits", [])
    return {hit["_source"]["marker"] for hit in hits}


def check_documents(cluster):
    home, east, _ = follow_without_group(cluster)
    put_documents(home, "orders", range(3), "home")
    wait_for_count(east, "orders", 3)
    unfollow_index(east, "orders")
    call_api(east, "DELETE", "/orders/_doc/1")
    expected = {"home:0", "home:2"} | put_documents(east, "orders", [100], "east")
    put_documents(home, "orders", [50], "home")
    if not IS_CONTROL:
        cluster.run_command("partition", "home", "west")
    call_api(home, "PUT", "/_cluster/settings", {"persistent": {"cluster.undelete.period": "0s"}})
    put_policy(home, "short", "1s")
    call_api(home, "PUT", "/orders/_settings", {"index.lifecycle.name": "short"})
    wait_until(lambda: send_request(home, "GET", "/orders")[0] == 404, 60, "home's policy deletes orders")
    if IS_CONTROL:
        wait_until(lambda: not call_api(home, "GET", "/_erasure")["pending"], 60, "home has erased its copies")
    call_api(home, "PUT", "/_failover/group", {"clusters": list(REGIONS)})
    enter_group_after_copying(east, "orders", "orders-copy")
    wait_until(lambda: expected <= list_markers(home), 60, "home has east's documents")
    actual = list_markers(home)
    return actual != expected, f"orders* has {sorted(actual)}"


run_fault_scenario(check_documents, 3, 1)
