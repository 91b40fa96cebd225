"""search-13: a client that repeats a scroll's first id after a lost response gets the third page, and misses the second.

The script discards the response with the second page. --control keeps it.
"""
import sys

from common import call_api, is_writable, send_request, wait_until
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
DOCUMENT_COUNT = 2


def read_scroll(cluster):
    port = cluster.get_port("home")
    wait_until(lambda: is_writable(port), 60, "home is writable")
    for serial in range(DOCUMENT_COUNT):
        call_api(port, "PUT", f"/parcels/_doc/{serial}?refresh=true", {"serial": serial})
    page = call_api(port, "POST", "/parcels/_search?scroll=1m", {"size": 1, "sort": "serial"})
    if not IS_CONTROL:
        call_api(port, "POST", "/_search/scroll", {"scroll_id": page["_scroll_id"]})
    hit_count = 0
    while page["hits"]["hits"]:
        hit_count += len(page["hits"]["hits"])
        status, page = send_request(port, "POST", "/_search/scroll", {"scroll_id": page["_scroll_id"]})
        if status in (400, 404):
            return False, f"the scroll ended with status {status}"
    return hit_count != DOCUMENT_COUNT, f"the scroll returned {hit_count} of {DOCUMENT_COUNT} documents"


run_fault_scenario(read_scroll, 1, 1)
