"""A null under a dotted name maps its parent as an object.

Promise: Dynamic rules follow OpenSearch.
After {"depot.name": null}, a number in depot gets 400. OpenSearch 3.5 maps nothing for the null and answers 201.
--control omits the null.
"""
import sys

from common import call_api, send_request
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def check_responses(cluster):
    port = cluster.get_port("home")
    call_api(port, "POST", "/scans/_doc", {} if IS_CONTROL else {"depot.name": None})
    status, _ = send_request(port, "POST", "/scans/_doc", {"depot": 1}, timeout=70)
    return status != 201, f"status of the second write: {status}"


run_fault_scenario(check_responses, 1, 1)
