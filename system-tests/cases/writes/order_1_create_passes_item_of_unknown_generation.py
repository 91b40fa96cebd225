"""A follower forwards a create although an earlier item of its id has got 503 for a generation that only the former leader has.

Promise: items with the same id run in request order, and if one gets 503, so do the later ones (documents.md).
Steps: cut home off, and let it store an event in a new stream. Send the remaining follower one bulk that deletes the event from its backing index
and creates the corrected event in the stream. Heal the partition, and repeat the items that got 503.
Expected: both items get 503, and after the retry the id has the corrected event.
--control sends the bulk to the successor.
"""
import json
import sys

from common import STREAM_TEMPLATE, Cluster, call_api, is_reconciled, is_writable, run_scenario, send_request, wait_until

TIMESTAMP = 1799020800000
FOLLOWERS = ("east", "west")


def send_bulk(port: int, items: list[str]) -> list[int]:
    status, response = send_request(port, "POST", "/_bulk?timeout=3s", "".join(items))
    return [next(iter(item.values()))["status"] for item in response["items"]] if status == 200 else [status] * len(items)


def check_item_order(cluster: Cluster) -> tuple[bool, str]:
    home, followers = cluster.get_port("home"), [cluster.get_port(region) for region in FOLLOWERS]
    wait_until(lambda: is_reconciled(home), 60, "home takes writes")
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    for port in followers:
        wait_until(lambda port=port: send_request(port, "GET", "/_index_template/ev")[0] == 200, 60, "the follower has the template")
    for region in FOLLOWERS:
        cluster.add_partition("home", region)
    index_name = call_api(home, "PUT", "/ev-new/_create/scan-1", {"@timestamp": TIMESTAMP, "note": "wrong"})["_index"]
    wait_until(lambda: any(map(is_writable, followers)), 90, "a follower takes writes")
    port = next(filter(is_writable, followers))
    follower = next(other for other in followers if other != port)
    wait_until(lambda: send_request(follower, "GET", "/_failover")[1].get("leader") in FOLLOWERS
               and send_request(follower, "GET", "/_count")[1].get("_freshness", {}).get("incomplete"), 60, "the follower awaits the tail")
    items = [json.dumps({"delete": {"_index": index_name, "_id": "scan-1"}}) + "\n",
             json.dumps({"create": {"_index": "ev-new", "_id": "scan-1"}}) + "\n" + json.dumps({"@timestamp": TIMESTAMP, "note": "corrected"}) + "\n"]
    statuses = send_bulk(port if "--control" in sys.argv else follower, items)
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(port) and send_request(port, "GET", "/ev-new/_count?max_staleness=0")[0] == 200, 90, "the tail is merged")
    refused_items = [item for item, status in zip(items, statuses) if status == 503]
    retry_statuses = send_bulk(port, refused_items) if refused_items else []
    notes = [hit["_source"]["note"] for hit in call_api(port, "POST", "/ev-new/_search?max_staleness=0")["hits"]["hits"]]
    return (statuses == [503, 201] or notes != ["corrected"],
            f"the delete and the create got {statuses}, and the retry {retry_statuses}; the stream has the events {notes}")


run_scenario(check_item_order)
