"""A follower with a restricted certificate keeps an index for good if it misses the deletion and the leader then changes.

Promise: A follower mirrors deletions, and a deletion takes effect in every region.
Steps: stop west, the restricted follower. Delete orders-old, delete the index orders and a stream and create both again,
and switch over to east. Start west.
Expected: west returns the same documents as east, also with max_staleness.
Actual: west still returns the deleted documents, and refuses max_staleness for orders*.
--control leaves the switchover out.
"""
from _restricted import IS_CONTROL, TIMEOUT_SECONDS, restrict_west, retry_request, search_ids

from common import Cluster, log_message, run_scenario, send_request, wait_until

EVENT = {"@timestamp": 1799020800000}


def check_deletion(cluster: Cluster) -> tuple[bool, str]:
    ports = restrict_west(cluster)
    retry_request(ports["home"], "PUT", "/_index_template/events", {"index_patterns": ["orders-events"], "data_stream": {}})
    for target in ("orders", "orders-old", "orders-events"):
        retry_request(ports["home"], "PUT", f"/{target}/_create/deleted", EVENT)
    for port in ports.values():
        wait_until(lambda port=port: len(search_ids(port, "orders*")[1]) == 3, TIMEOUT_SECONDS, f"port {port} has all documents")
    cluster.run_command("kill", "west-0")
    retry_request(ports["home"], "DELETE", "/orders,orders-old?purge=true")
    retry_request(ports["home"], "DELETE", "/_data_stream/orders-events?purge=true")
    for target in ("orders", "orders-events"):
        retry_request(ports["home"], "PUT", f"/{target}/_create/new", EVENT)
    expected = search_ids(ports["home"], "orders*", "max_staleness=0")
    if len(expected[1]) != 2:
        raise RuntimeError(f"home returns {expected}")
    if not IS_CONTROL:
        retry_request(ports["east"], "POST", "/_failover/promote")
    cluster.run_command("start", "west-0")
    wait_until(lambda: search_ids(ports["west"], "orders")[1] == ["orders/new"], TIMEOUT_SECONDS, "west follows again")

    is_mirrored = wait_until(lambda: search_ids(ports["west"], "orders*", "max_staleness=0") == expected, 20) is not None
    if not is_mirrored:
        log_message("the stream on west returns", search_ids(ports["west"], "orders-events"))
        for method, path in (("GET", "/_cluster/health"), ("GET", "/_erasure"), ("DELETE", "/orders-old"), ("POST", "/_failover/accept_loss")):
            log_message("west:", method, path, send_request(ports["west"], method, path))
    return not is_mirrored, (f"east returns {search_ids(ports['east'], 'orders*')}; west returns {search_ids(ports['west'], 'orders*')}, "
                             f"and status {search_ids(ports['west'], 'orders*', 'max_staleness=0')[0]} with max_staleness")


run_scenario(check_deletion)
