"""A key that was revoked while a follower did not follow stays valid there after it follows again.

Promise: Requests need an unrevoked credential, and a revocation names each follower that may accept the key.
Steps: two regions. East stops following, and home revokes a key. East follows again. Repeat the revocation, and switch over to east.
Expected: 401 in both regions.
--control revokes the key once east follows again.
"""
from _security import IS_CONTROL, SecuredCluster, run_secured_scenario

from common import wait_until


def check_revoked_key(cluster: SecuredCluster) -> tuple[bool, str]:
    def search_orders(region: str, key: str) -> int:
        return cluster.send_request(region, "GET", "/orders/_search", authorization=key)[0]

    def wait_for_catalog(leader: str, follower: str) -> None:
        marker_key = cluster.create_key(leader, f"marker-{next(marker_numbers)}")
        wait_until(lambda: search_orders(follower, marker_key) == 200, 60, f"{follower} has the catalog of {leader}")

    marker_numbers = iter(range(3))
    cluster.call_api("home", "PUT", "/orders/_doc/1", {"serial": 1})
    revoked_key = cluster.create_key("home", "reader")
    wait_for_catalog("home", "east")
    cluster.call_api("east", "POST", "/orders/_ccr/unfollow")
    cluster.call_api("east", "DELETE", "/_ccr/auto_follow/home")
    wait_until(lambda: cluster.is_writable("east"), 60, "east leads itself")
    cluster.call_api("east", "DELETE", "/orders?purge=true")
    if not IS_CONTROL:
        cluster.call_api("home", "DELETE", "/_security/api_key/reader")
    cluster.call_api("east", "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["*"]})
    wait_for_catalog("home", "east")
    response = cluster.send_request("home", "DELETE", "/_security/api_key/reader")
    follower_status = search_orders("east", revoked_key)
    wait_until(lambda: cluster.send_request("east", "POST", "/_failover/promote")[0] == 200, 60, "east is promoted")
    wait_until(lambda: cluster.is_writable("east"), 60, "east takes writes")
    wait_for_catalog("east", "home")
    final_statuses = [search_orders(region, revoked_key) for region in ("home", "east")]
    return 200 in (follower_status, *final_statuses), (
        f"the last revocation got {response}, and the key then {follower_status} on east; after the switchover it got {final_statuses}")


run_secured_scenario(check_revoked_key, 2)
