"""history-2: an earlier item of a bulk overwrites a later, acknowledged item with the same id.

The bulk has two steps. The first has a new field, waits behind another request's mapping update while the controller's
disk is slow, and times out with 503. The second is acknowledged. The primary then logs the first. --control delays no fsync.
"""
import json
import sys
import threading
import time

from common import call_api, is_writable, send_request, wait_until
from faults import run_fault_scenario, set_fsync_delay

IS_CONTROL = "--control" in sys.argv
ITEMS_PER_STEP = 10_000


def format_item(document_id, source):
    return json.dumps({"index": {"_id": document_id}}) + "\n" + json.dumps(source) + "\n"


def send_bulk(cluster):
    port = cluster.get_port("home")
    wait_until(lambda: is_writable(port), 60, "home is writable")
    other_items = "".join(format_item(f"other-{number}", {"status": "created"}) for number in range(ITEMS_PER_STEP - 1))
    call_api(port, "POST", "/orders/_bulk", other_items)
    body = format_item("order", {"status": "created", "new_field": 1}) + other_items + format_item("order", {"status": "delivered"})
    if not IS_CONTROL:
        set_fsync_delay(cluster, "home-0", 3000, "/raft")
    threading.Thread(target=send_request, args=(port, "PUT", "/orders/_doc/unrelated", {"unrelated_field": 1}), daemon=True).start()
    time.sleep(0.3)
    response = send_request(port, "POST", "/orders/_bulk?timeout=1s", body)[1]
    set_fsync_delay(cluster, "home-0", 0, "/raft")
    statuses = [item["index"]["status"] for item in response.get("items", [])]
    if statuses[-1:] not in ([200], [201]):
        return False, f"the later item was not acknowledged: {statuses[-1:]}"
    time.sleep(8)
    source = call_api(port, "GET", "/orders/_doc/order")["_source"]
    return source["status"] != "delivered", f"the items got {statuses[0]} and {statuses[-1]}, and the document is {source}"


run_fault_scenario(send_bulk, 1, 1, library="fsync")
