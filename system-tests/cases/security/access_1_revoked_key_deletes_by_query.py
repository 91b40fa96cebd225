"""An elected leader runs _delete_by_query with a key whose revocation a majority of the clusters has acknowledged.

Promise: A newly elected leader merges the changes of a majority before it takes writes, so it never acts on a revoked key.
Steps: three regions in a group, with a round trip of 300 ms between east and west. Cut east off from home, revoke a key (200), and kill
home. From the moment that east reports itself as the leader, send it _delete_by_query with max_staleness=5m, allow_incomplete=true
and the revoked key.
Expected: 401 or 503. Actual: the requests that arrive before the merge of west's catalog get 200, and their documents are deleted.
--control revokes the key before the partition.
This case depends on timing.
"""
import collections
import concurrent.futures
import time

from _security import IS_CONTROL, run_secured_scenario

from common import wait_until

DOCUMENT_COUNT = 20
DELETION_PATH = "/orders/_delete_by_query?max_staleness=5m&allow_incomplete=true&refresh=true"


def check_revoked_key(cluster):
    def count_with_key():
        return cluster.send_request("east", "GET", "/orders/_count", authorization=key)

    for serial in range(DOCUMENT_COUNT):
        cluster.call_api("home", "PUT", f"/orders/_doc/{serial}", {"serial": serial})
    key = cluster.create_key("home", "cleaner")
    wait_until(lambda: count_with_key()[1].get("count") == DOCUMENT_COUNT, 30, "east has the key and the documents")
    wait_until(lambda: cluster.send_request("east", "GET", "/orders/_count?max_staleness=2s")[0] == 200, 30, "east is fresh")
    cluster.run_command("link", "east", "west", "--round-trip", "300ms")
    if not IS_CONTROL:
        cluster.run_command("partition", "home", "east")
    cluster.call_api("home", "DELETE", "/_security/api_key/cleaner")
    if IS_CONTROL:
        wait_until(lambda: count_with_key()[0] == 401, 30, "east refuses the key")
        cluster.run_command("partition", "home", "east")
    cluster.run_command("kill", "home-0")
    with concurrent.futures.ThreadPoolExecutor(DOCUMENT_COUNT) as executor:
        deletions, deadline = [], time.monotonic() + 60
        while len(deletions) < DOCUMENT_COUNT:
            if time.monotonic() > deadline:
                raise RuntimeError("east was not elected in 60 s")
            if cluster.send_request("east", "GET", "/_failover")[1].get("leader") == "east":
                body = {"query": {"term": {"serial": len(deletions)}}}
                deletions.append(executor.submit(cluster.send_request, "east", "POST", DELETION_PATH, body, key))
            time.sleep(0.03)
    statuses = collections.Counter(deletion.result()[0] for deletion in deletions)
    wait_until(lambda: cluster.is_writable("east"), 30, "east is writable")
    deleted_count = DOCUMENT_COUNT - cluster.call_api("east", "GET", "/orders/_count")["count"]
    return deleted_count > 0, f"the elected leader answered the revoked key with {dict(statuses)}; deleted: {deleted_count}"


run_secured_scenario(check_revoked_key)
