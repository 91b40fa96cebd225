"""A member whose link to the leader is cut must learn of a revocation from the third member.

Promise: once a revocation is acknowledged, no member of the group accepts the key, and other keys keep working (security.md).
Steps: three regions in a group. Cut only the link between home and west, and revoke one of two keys. Search on west with both.
Heal, and revoke the other key.
Expected: 401 or 503 for a key from the response to its revocation on, and 200 before.
--control cuts no link.
"""
from _security import IS_CONTROL, REGIONS, SecuredCluster, run_secured_scenario

from common import wait_until


def check_revocation(cluster: SecuredCluster) -> tuple[bool, str]:
    def search_orders(region: str, key: str) -> int:
        return cluster.send_request(region, "GET", "/orders/_search", authorization=key)[0]

    cluster.call_api("home", "PUT", "/orders/_doc/1", {"serial": 1})
    first_key, second_key = cluster.create_key("home", "first"), cluster.create_key("home", "second")
    wait_until(lambda: all(search_orders(region, second_key) == 200 and cluster.call_api(region, "GET", "/_failover")["automatic_failover"]
                           for region in REGIONS), 60, "every member accepts the keys")
    if not IS_CONTROL:
        cluster.run_command("partition", "home", "west")
    cluster.call_api("home", "DELETE", "/_security/api_key/first")
    revoked_status, valid_status = search_orders("west", first_key), search_orders("west", second_key)
    cluster.run_command("heal")
    wait_until(lambda: search_orders("west", first_key) == 401, 60, "west mirrors the revocation")
    response = cluster.call_api("home", "DELETE", "/_security/api_key/second")
    final_statuses = [search_orders(region, second_key) for region in REGIONS]
    return (not {revoked_status, *final_statuses} <= {401, 503} or valid_status != 200 or response != {"acknowledged": True},
            f"on west the revoked key got {revoked_status} and the valid one {valid_status}; after its revocation ({response}) that one got {final_statuses}")


run_secured_scenario(check_revocation)
