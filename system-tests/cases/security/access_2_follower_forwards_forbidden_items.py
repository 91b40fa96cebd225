"""A create_doc key replaces and updates documents through a follower that has not yet mirrored their index.

Promise: create_doc cannot replace, update or delete, and a follower checks the key of a write that it forwards.
Steps: two regions with a round trip of 1 s, and no fault. The administrator stores two documents in a new index on home. A create_doc key
then sends east one bulk for that index: a create, an index over the first document and an update of the second.
Expected: 201, 403, 403. Actual: 201, 200, 200, and both documents are changed.
--control waits until east has the index.
This case depends on timing.
"""
import http.client
import json

from _security import IS_CONTROL, run_secured_scenario

from common import wait_until


def send_bulk(cluster, region, index, lines, authorization):
    """Returns the status of each item."""
    connection = http.client.HTTPSConnection("127.0.0.1", cluster.ports[region], timeout=30, context=cluster.tls_context)
    try:
        connection.request("POST", f"/{index}/_bulk", "".join(json.dumps(line) + "\n" for line in lines), {"Authorization": authorization})
        response = json.loads(connection.getresponse().read())
    finally:
        connection.close()
    if "items" not in response:
        raise RuntimeError(f"the bulk to {index} in {region} failed: {response}")
    return [result["status"] for item in response["items"] for result in item.values()]


def check_forwarded_items(cluster):
    key = "ApiKey " + cluster.call_api("home", "POST", "/_security/api_key", {
        "name": "shipper", "indices": [{"names": ["orders-*"], "privileges": ["create_doc"]}]})["encoded"]
    wait_until(lambda: cluster.send_request("east", "POST", "/orders-first/_doc", {"writer": "shipper"}, key)[0] == 201, 30, "east forwards")
    cluster.run_command("link", "home", "east", "--round-trip", "1s")
    statuses, writers = [], []
    for index in ("orders-1", "orders-2", "orders-3"):
        original_lines = [{"create": {"_id": "1"}}, {"writer": "admin"}, {"create": {"_id": "2"}}, {"writer": "admin"}]
        if send_bulk(cluster, "home", index, original_lines, cluster.admin_authorization) != [201, 201]:
            raise RuntimeError(f"the administrator's bulk to {index} failed")
        if IS_CONTROL:
            wait_until(lambda index=index: cluster.send_request("east", "GET", f"/{index}")[0] == 200, 30, "east has the index")
        statuses.append(send_bulk(cluster, "east", index, [
            {"create": {}}, {"writer": "shipper"},
            {"index": {"_id": "1"}}, {"writer": "shipper"},
            {"update": {"_id": "2"}}, {"doc": {"writer": "shipper"}}], key))
        writers += [cluster.call_api("home", "GET", f"/{index}/_doc/{document_id}")["_source"]["writer"] for document_id in (1, 2)]
    return "shipper" in writers, f"the items got {statuses}; the key changed {writers.count('shipper')} of {len(writers)} documents"


run_secured_scenario(check_forwarded_items, region_count=2)
