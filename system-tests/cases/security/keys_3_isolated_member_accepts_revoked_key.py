"""A member that is cut off from the majority of its group accepts a revoked key for as long as the partition lasts.

Promises: Requests need an unrevoked credential. The outage of one region fails no search in the others. A lone survivor can be promoted by force.
Steps: three regions in a group. Cut the leader home off, and revoke a key on its successor. Search with a valid key on east and west until
91 s after that, and then with the revoked key on home. Promote home by force, with the admin secret.
Expected: 503 on home, and 200 for everything else. Actual: 200 on home.
--control cuts nothing off.
"""
import collections
import time

from _security import IS_CONTROL, REGIONS, run_secured_scenario

from common import wait_until


def check_isolated_member(cluster):
    def search(region, key):
        return cluster.send_request(region, "GET", "/orders/_search", authorization=key)[0]

    cluster.call_api("home", "PUT", "/orders/_doc/1", {"serial": 1})
    revoked_key, valid_key = cluster.create_key("home", "revoked"), cluster.create_key("home", "valid")
    wait_until(lambda: all(search(region, valid_key) == 200 and cluster.call_api(region, "GET", "/_failover")["automatic_failover"]
                           for region in REGIONS), 60, "every member accepts the keys")
    if not IS_CONTROL:
        cluster.run_command("partition", "home", "east")
        cluster.run_command("partition", "home", "west")
    majority = REGIONS if IS_CONTROL else REGIONS[1:]
    deadline = time.monotonic() + 80
    status_counts = collections.Counter()
    is_revoked = False
    while time.monotonic() < deadline:
        for region in majority:
            status_counts[search(region, valid_key)] += 1
            if not is_revoked and cluster.is_writable(region):
                is_revoked = cluster.send_request(region, "DELETE", "/_security/api_key/revoked")[0] in (200, 404)
                if is_revoked:
                    deadline = time.monotonic() + 91
        time.sleep(0.2)
    if not is_revoked:
        raise RuntimeError("no leader acknowledged the revocation")
    status = search("home", revoked_key)
    if not IS_CONTROL:
        cluster.call_api("home", "GET", "/_failover")
        cluster.call_api("home", "GET", "/orders/_search")
        cluster.call_api("home", "POST", "/_failover/promote?force=true")
        wait_until(lambda: search("home", valid_key) == 200, 30, "the survivor accepts keys again")
    return (status != (401 if IS_CONTROL else 503) or set(status_counts) != {200},
            f"the revoked key got {status} on home, and the valid key got {dict(status_counts)} in the majority")


run_secured_scenario(check_isolated_member)
