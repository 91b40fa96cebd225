"""A follower forwards a write whose key the leader has already revoked, and the leader stores it.

Promise: Requests need an unrevoked credential.
Steps: two regions. Revoke a key on home (200), and at once write with it to east. Repeat with five keys.
Expected: 401, and no document. Actual: 201.
--control waits until east has each revocation.
"""
from _security import IS_CONTROL, run_secured_scenario

from common import wait_until


def check_forwarded_writes(cluster):
    cluster.call_api("home", "PUT", "/orders/_doc/first", {"serial": 0})
    keys = {f"key-{serial}": cluster.create_key("home", f"key-{serial}") for serial in range(5)}

    def wait_for_status(key, expected_status):
        wait_until(lambda: cluster.send_request("east", "GET", "/orders/_count", authorization=key)[0] == expected_status,
                   60, f"east answers {expected_status} to the key")

    for key in keys.values():
        wait_for_status(key, 200)
        cluster.call_api("east", "PUT", "/orders/_doc/first", {"serial": 1}, key)
    cluster.run_command("link", "home", "east", "--round-trip", "1000ms")
    statuses = []
    for name, key in keys.items():
        cluster.call_api("home", "DELETE", "/_security/api_key/" + name)
        if IS_CONTROL:
            wait_for_status(key, 401)
        statuses.append(cluster.send_request("east", "PUT", "/orders/_doc/" + name, {"serial": 2}, key)[0])
    stored_count = sum(document["found"] for document in cluster.call_api("home", "POST", "/orders/_mget", {"ids": list(keys)})["docs"])
    return stored_count > 0 or set(statuses) != {401}, f"writes with revoked keys got {statuses}, and {stored_count} are stored"


run_secured_scenario(check_forwarded_writes, 2)
