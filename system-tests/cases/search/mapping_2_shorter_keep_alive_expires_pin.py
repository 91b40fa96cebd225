"""A shorter keep_alive in a search shortens a point in time.

Promise: Searches answer as OpenSearch 3.5 does.
A point in time of 5 minutes gets 404 a few seconds after a search with a keep_alive of 1 s. OpenSearch 3.5 answers 200.
--control repeats the 5 minutes.
"""
import sys
import time

from common import call_api, send_request
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def check_responses(cluster):
    port = cluster.get_port("home")
    call_api(port, "POST", "/scans/_doc?refresh=true", {"depot": 1})
    pit_id = call_api(port, "POST", "/scans/_search/point_in_time?keep_alive=5m")["pit_id"]
    send_request(port, "POST", "/_search", {"pit": {"id": pit_id, "keep_alive": "5m" if IS_CONTROL else "1s"}}, timeout=70)
    time.sleep(4)
    status, _ = send_request(port, "POST", "/_search", {"pit": {"id": pit_id}}, timeout=70)
    return status != 200, f"status of the second search: {status}"


run_fault_scenario(check_responses, 1, 1)
