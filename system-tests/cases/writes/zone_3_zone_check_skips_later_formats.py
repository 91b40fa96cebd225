"""A date whose zone name does not fit the first alternative of a format gets 400, although a later alternative reads it.

Promise: Date formats follow OpenSearch, which tries each alternative.
Steps: map a date with the format "yyyy-MM-dd HH:mm z||yyyy-MM-dd HH:mm 'BST'", index 09:00 UTC, and count the documents at
10:00 BST with the time_zone Europe/London.
Expected: 1, as from OpenSearch 3.5. Actual: 400.
--control swaps the alternatives.
"""
import sys

from common import call_api, send_request
from faults import run_fault_scenario

ALTERNATIVES = ["yyyy-MM-dd HH:mm z", "yyyy-MM-dd HH:mm 'BST'"]
DATE_FORMAT = "||".join(reversed(ALTERNATIVES) if "--control" in sys.argv else ALTERNATIVES)
LOCAL_TIME = "2024-07-15 10:00 BST"


def check_alternatives(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/scans", {"mappings": {"properties": {"scanned": {"type": "date", "format": DATE_FORMAT}}}})
    call_api(port, "POST", "/scans/_doc?refresh=true", {"scanned": "2024-07-15 09:00 UTC"})
    bounds = {"gte": LOCAL_TIME, "lte": LOCAL_TIME, "time_zone": "Europe/London"}
    count_status, response = send_request(port, "POST", "/scans/_count", {"query": {"range": {"scanned": bounds}}}, timeout=70)
    write_status = send_request(port, "POST", "/scans/_doc", {"scanned": LOCAL_TIME}, timeout=70)[0]
    count = response.get("count")
    return (count, write_status) != (1, 201), f"count {count} with status {count_status}; a write of that value got {write_status}"


run_fault_scenario(check_alternatives, 1, 1)
