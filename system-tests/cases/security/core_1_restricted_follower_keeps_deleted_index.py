"""A follower with a restricted certificate keeps an index for good if it misses the deletion and the leader then changes.

Promise: A follower mirrors deletions, and a deletion takes effect in every region.
Steps: stop west, the restricted follower. Delete orders-old, delete orders and create it again, and switch over to east. Start west.
Expected: west returns the same documents as east, also with max_staleness.
Actual: west still returns the deleted documents, and refuses max_staleness for orders*.
--control leaves the switchover out.
"""
from _restricted import IS_CONTROL, TIMEOUT_SECONDS, restrict_west, retry_request, search_ids

from common import Cluster, log_message, run_scenario, send_request, wait_until


def check_deletion(cluster: Cluster) -> tuple[bool, str]:
    ports = restrict_west(cluster)
    for index in ("orders", "orders-old"):
        retry_request(ports["home"], "PUT", f"/{index}/_doc/deleted", {"serial": 1})
    for port in ports.values():
        wait_until(lambda port=port: len(search_ids(port, "orders*")[1]) == 2, TIMEOUT_SECONDS, f"port {port} has both documents")
    cluster.run_command("kill", "west-0")
    retry_request(ports["home"], "DELETE", "/orders,orders-old?purge=true")
    retry_request(ports["home"], "PUT", "/orders/_doc/new", {"serial": 2})
    if not IS_CONTROL:
        retry_request(ports["east"], "POST", "/_failover/promote")
    cluster.run_command("start", "west-0")
    expected = (200, ["orders/new"])
    wait_until(lambda: search_ids(ports["west"], "orders", "max_staleness=0") == expected, TIMEOUT_SECONDS, "west follows again")

    is_mirrored = wait_until(lambda: search_ids(ports["west"], "orders*", "max_staleness=0") == expected, 20) is not None
    if not is_mirrored:
        for method, path in (("GET", "/_cluster/health"), ("GET", "/_erasure"), ("DELETE", "/orders-old"), ("POST", "/_failover/accept_loss")):
            log_message("west:", method, path, send_request(ports["west"], method, path))
    return not is_mirrored, (f"east returns {search_ids(ports['east'], 'orders*')}; west returns {search_ids(ports['west'], 'orders*')}, "
                             f"and status {search_ids(ports['west'], 'orders*', 'max_staleness=0')[0]} with max_staleness")


run_scenario(check_deletion)
