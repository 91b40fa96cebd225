"""Without a group, a follower that is cut off accepts a revoked API key.

Promise: Requests need an unrevoked credential.
Steps: two regions. Create a key, cut east off, and revoke the key on home. Search on east with it.
Expected: 401 or 503. Actual: 200. The response to the revocation must name east, or the script ends with a setup error.
--control does not cut east off.
"""
from _security import IS_CONTROL, SecuredCluster, run_secured_scenario

from common import wait_until


def check_revoked_key(cluster: SecuredCluster) -> tuple[bool, str]:
    def search_orders() -> int:
        return cluster.send_request("east", "GET", "/orders/_search", authorization=key)[0]

    cluster.call_api("home", "PUT", "/orders/_doc/1", {"serial": 1})
    key = cluster.create_key("home", "reader")
    wait_until(lambda: search_orders() == 200, 60, "east accepts the key")
    if not IS_CONTROL:
        cluster.run_command("partition", "home", "east")
    response = cluster.call_api("home", "DELETE", "/_security/api_key/reader")
    status = search_orders()
    if status == 200 and response != {"acknowledged": False, "unconfirmed_clusters": ["east"]}:
        raise RuntimeError(f"east accepts the key, and the revocation did not report that: {response}")
    return status == 200, f"the revocation got {response}, and the search with the key {status}"


run_secured_scenario(check_revoked_key, 2)
