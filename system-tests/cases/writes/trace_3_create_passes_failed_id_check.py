"""A bulk's create gets 503 from an id check, while a later create of the same id is stored.

Promise: Items with the same id run in request order: if one gets 503, the later ones get 503 too.
Steps: a stream's first generation leaves the retry window, and its only node is killed. A bulk creates one id twice: first with a
timestamp in that generation's range, and then with a later one.
Expected: 503 and 503. Actual: 503 and 201.
--control kills no node, and gets 201 and 409.
"""
import json

from _writes import IS_CONTROL, list_copies, wait_for_green
from common import call_api, run_scenario, send_request, wait_until
from faults import list_node_names

BASE_MILLIS = 1799020800000


def create_events(port, event_id, *offsets_millis):
    body = "".join(json.dumps({"create": {"_id": event_id}}) + "\n" + json.dumps({"@timestamp": BASE_MILLIS + offset}) + "\n"
                   for offset in offsets_millis)
    return [item["create"]["status"] for item in send_request(port, "POST", "/events/_bulk?timeout=8s", body, 60)[1].get("items", [])]


def put_template(port, replica_count):
    call_api(port, "PUT", "/_index_template/events", {"index_patterns": ["events"], "data_stream": {}, "template": {
        "settings": {"number_of_shards": 1, "number_of_replicas": replica_count}}})


def check_item_order(cluster):
    port = cluster.get_port("home")
    put_template(port, 0)
    create_events(port, "first", 0)
    holder = list_copies(port, "events")[0]["node"]
    port = cluster.get_port(next(name for name in list_node_names(cluster) if name != holder))
    put_template(port, 2)
    for _ in range(10):
        call_api(port, "POST", "/events/_rollover")
    wait_for_green(port)
    wait_until(lambda: create_events(port, "first", 5_000_000) == [201], 40, "the first generation has left the retry window")
    if not IS_CONTROL:
        cluster.run_command("kill", holder)
        wait_until(lambda: create_events(port, "probe", 5_000_000) in ([201], [409]), 40, "the write index takes events")
    statuses = create_events(port, "scan-7", 0, 9_000_000)
    if statuses[:1] != [201 if IS_CONTROL else 503]:
        raise RuntimeError(f"the items got {statuses}")
    return statuses[1] == 201, f"two creates of one id got {statuses}"


run_scenario(check_item_order, region_count=1, node_count=3)
