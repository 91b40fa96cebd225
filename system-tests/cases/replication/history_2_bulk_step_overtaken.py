"""history-2: an earlier item of a bulk overwrites a later, acknowledged item with the same id.

The bulk has two steps. The first needs a dynamic mapping while the controllers have no majority, and times out with 503.
The second is acknowledged. When the controllers return, the primary logs the first. --control pauses no controller.
"""
import json
import sys
import time

from common import call_api, is_writable, log_message, send_request, wait_until
from faults import get_health, run_fault_scenario

IS_CONTROL = "--control" in sys.argv
ITEMS_PER_STEP = 10_000
PAUSED_CONTROLLERS = ("home-0", "home-1")


def format_item(document_id, source):
    return json.dumps({"index": {"_id": document_id}}) + "\n" + json.dumps(source) + "\n"


def send_bulk(cluster):
    port = cluster.get_port("home")
    wait_until(lambda: is_writable(port), 60, "home is writable")
    for number in range(12):
        call_api(port, "PUT", f"/orders-{number}", {"mappings": {"properties": {"status": {"type": "keyword"}}}})
    wait_until(lambda: get_health(port) == "green", 30, "home is green")
    copies = call_api(port, "GET", "/orders-*/_checkpoints")["copies"]
    # The shard keeps its primary and a majority while two of the three controllers are paused.
    index, primary = next((copy["index"], copy["node"]) for copy in copies if copy["role"] == "primary" and all(
        other["node"] not in PAUSED_CONTROLLERS for other in copies if other["index"] == copy["index"]))
    port = cluster.get_port(primary)
    body = (format_item("order", {"status": "created", "new_field": 1})
            + "".join(format_item(f"other-{number}", {"status": "created"}) for number in range(ITEMS_PER_STEP - 1))
            + format_item("order", {"status": "delivered"}))
    for name in [] if IS_CONTROL else PAUSED_CONTROLLERS:
        cluster.run_command("pause", name)
    status, response = send_request(port, "POST", f"/{index}/_bulk?timeout=3s", body)
    for name in [] if IS_CONTROL else PAUSED_CONTROLLERS:
        cluster.run_command("resume", name)
    statuses = [item["index"]["status"] for item in response.get("items", [])]
    log_message("bulk", status, "first and last item", statuses[:1], statuses[-1:])
    if statuses[-1:] not in ([200], [201]):
        return False, "the later item was not acknowledged"
    time.sleep(8)
    source = call_api(port, "GET", f"/{index}/_doc/order")["_source"]
    return source["status"] != "delivered", f"the items got {statuses[0]} and {statuses[-1]}, and the document is {source}"


run_fault_scenario(send_bulk, 1, 6)
