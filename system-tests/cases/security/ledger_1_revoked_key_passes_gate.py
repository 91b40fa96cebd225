"""An elected leader deletes and stores documents with a key whose revocation a majority of the clusters has acknowledged.

Promise: A newly elected leader merges the changes of a majority before it takes writes, so it never acts on a revoked key.
Steps: three regions in a group, with a round trip of 300 ms between east and west. Cut east off from home, revoke a key (200), and kill
home. With that key, send east a bulk every second until it is elected. Each deletes from an unknown index and stores one document.
Once east reports itself as the leader, send it _delete_by_query?allow_incomplete=true&max_staleness=5m.
Expected: 401 or 503. Actual: both kinds of request wait for the merge that brings the revocation, and then take effect.
--control revokes the key before the partition.
"""
import concurrent.futures
import http.client
import time

from _security import IS_CONTROL, run_secured_scenario

from common import wait_until

DOCUMENT_COUNT = 5
BULK_BODY = '{"delete":{"_index":"orders-old","_id":"1"}}\n{"index":{"_index":"orders"}}\n{"kind":"bulk"}\n'


def send_bulk(cluster, authorization):
    connection = http.client.HTTPSConnection("127.0.0.1", cluster.ports["east"], timeout=60, context=cluster.tls_context)
    try:
        connection.request("POST", "/_bulk?timeout=3s", BULK_BODY, {"Content-Type": "application/json", "Authorization": authorization})
        return connection.getresponse().status
    finally:
        connection.close()


def check_revoked_key(cluster):
    def read_with_key():
        return cluster.send_request("east", "GET", "/orders/_count", authorization=key)

    for serial in range(DOCUMENT_COUNT):
        cluster.call_api("home", "PUT", f"/orders/_doc/{serial}", {"kind": "initial"})
    key = cluster.create_key("home", "shipper")
    wait_until(lambda: read_with_key()[1].get("count") == DOCUMENT_COUNT, 30, "east accepts the key and has the documents")
    cluster.run_command("link", "east", "west", "--round-trip", "300ms")
    if not IS_CONTROL:
        cluster.run_command("partition", "home", "east")
    cluster.call_api("home", "DELETE", "/_security/api_key/shipper")
    if IS_CONTROL:
        wait_until(lambda: read_with_key()[0] == 401, 30, "east refuses the key")
        cluster.run_command("partition", "home", "east")
    cluster.run_command("kill", "home-0")
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        bulks, start = [], time.monotonic()
        while cluster.send_request("east", "GET", "/_failover")[1].get("leader") != "east":
            if time.monotonic() - start > 60:
                raise RuntimeError("east was not elected in 60 s")
            if time.monotonic() - start > len(bulks):
                bulks.append(executor.submit(send_bulk, cluster, key))
            time.sleep(0.02)
        deletion_status, _ = cluster.send_request("east", "POST", "/orders/_delete_by_query?allow_incomplete=true&max_staleness=5m",
                                                  {"query": {"match": {"kind": "initial"}}}, key)
    bulk_statuses = sorted({bulk.result() for bulk in bulks})
    wait_until(lambda: cluster.is_writable("east"), 30, "east is writable")
    cluster.call_api("east", "POST", "/orders/_refresh")
    remaining_count, stored_count = (cluster.call_api("east", "GET", f"/orders/_count?q=kind:{kind}")["count"] for kind in ("initial", "bulk"))
    return remaining_count < DOCUMENT_COUNT or stored_count > 0, (
        f"with the revoked key, _delete_by_query got {deletion_status} and left {remaining_count} of {DOCUMENT_COUNT} documents; "
        f"the bulks got {bulk_statuses} and stored {stored_count}")


run_secured_scenario(check_revoked_key)
