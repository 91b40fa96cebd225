"""An elected leader stores writes with a key whose revocation a majority of the clusters has acknowledged.

Promise: A newly elected leader merges the changes of a majority before it takes writes, so it never acts on a revoked key.
Steps: three regions in a group, with a round trip of 300 ms between east and west. Cut east off from home, revoke a key (200), and kill
home. From the moment that east reports itself as the leader, write to it with the revoked key.
Expected: 401 or 503. Actual: 201 for the writes that arrive before the merge of west's catalog. They wait for that merge and are then stored.
--control revokes the key before the partition.
This case depends on timing.
"""
import collections
import concurrent.futures
import time

from _security import IS_CONTROL, run_secured_scenario

from common import wait_until


def check_revoked_key(cluster):
    def read_with_key():
        return cluster.send_request("east", "GET", "/orders/_count", authorization=key)[0]

    cluster.call_api("home", "PUT", "/orders")
    key = cluster.create_key("home", "shipper")
    wait_until(lambda: read_with_key() == 200, 30, "east accepts the key")
    cluster.run_command("link", "east", "west", "--round-trip", "300ms")
    if not IS_CONTROL:
        cluster.run_command("partition", "home", "east")
    cluster.call_api("home", "DELETE", "/_security/api_key/shipper")
    if IS_CONTROL:
        wait_until(lambda: read_with_key() == 401, 30, "east refuses the key")
        cluster.run_command("partition", "home", "east")
    cluster.run_command("kill", "home-0")
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        writes, deadline = [], time.monotonic() + 60
        while len(writes) < 20:
            if time.monotonic() > deadline:
                raise RuntimeError("east was not elected in 60 s")
            if cluster.send_request("east", "GET", "/_failover")[1].get("leader") == "east":
                writes.append(executor.submit(cluster.send_request, "east", "POST", "/orders/_doc?refresh=true", {"serial": 1}, key))
            time.sleep(0.03)
    statuses = collections.Counter(write.result()[0] for write in writes)
    wait_until(lambda: cluster.is_writable("east"), 30, "east is writable")
    stored_count = cluster.call_api("east", "GET", "/orders/_count")["count"]
    return bool(statuses[201] or stored_count), f"the elected leader answered the revoked key with {dict(statuses)}; stored: {stored_count}"


run_secured_scenario(check_revoked_key)
