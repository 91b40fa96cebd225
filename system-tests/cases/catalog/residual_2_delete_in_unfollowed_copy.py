"""After a promotion, a delete in an unfollowed copy removes the former leader's document of that id.

Promise: An acknowledged write that no user deleted survives a failover.
Steps: east unfollows `orders`, and deletes one shared id and five that do not exist. Home then writes those five. East is promoted
during a partition, and home returns.
Expected: home's five documents in both regions, and the shared one deleted. Actual: the five are in no index and no conflict entry.
--control deletes only the shared id.
"""
from _local_indices import IS_CONTROL, list_sources, merge_former_leader, promote_during_partition, put_documents, wait_for_count

from common import call_api, send_request
from faults import run_fault_scenario


def check_deletes(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["orders"]})
    expected = put_documents(home, "orders", range(3), "home") - {"home:0"}
    wait_for_count(east, "orders", 3)
    call_api(east, "POST", "/orders/_ccr/unfollow")
    for document_id in [0] if IS_CONTROL else [0, *range(10, 15)]:
        status = send_request(east, "DELETE", f"/orders/_doc/{document_id}")[0]
        if status not in (200, 404):
            raise RuntimeError(f"the delete of {document_id} got status {status}")
    expected |= put_documents(home, "orders", range(10, 15), "home")
    promote_during_partition(cluster, "east", unfollowed_index="orders")
    merge_former_leader(cluster, east)
    call_api(east, "POST", "/_refresh")
    actual = {source["marker"] for source in list_sources(east, "orders")}
    if actual == expected:
        wait_for_count(home, "orders", len(expected))
    return actual != expected, f"missing {sorted(expected - actual)}, unexpected {sorted(actual - expected)}"


run_fault_scenario(check_deletes, 2, 1)
