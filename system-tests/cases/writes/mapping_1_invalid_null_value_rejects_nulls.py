"""An invalid null_value makes a field reject nulls.

Promise: Listed types and parameters follow OpenSearch.
With the null_value "NULL" on a date or ip, a document with a null gets 400. OpenSearch 3.5 answers 201.
--control uses valid substitutes.
"""
import sys

from common import call_api, send_request
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def check_responses(cluster):
    port = cluster.get_port("home")
    substitutes = {"date": "2024-01-01", "ip": "::1"}
    properties = {name: {"type": name, "null_value": value if IS_CONTROL else "NULL"} for name, value in substitutes.items()}
    call_api(port, "PUT", "/scans", {"mappings": {"properties": properties}})
    statuses = {name: send_request(port, "POST", "/scans/_doc?refresh=true", {name: None}, timeout=70)[0] for name in properties}
    return set(statuses.values()) != {201}, f"status by type: {statuses}"


run_fault_scenario(check_responses, 1, 1)
