"""A quoted asterisk is not an open bound in a query_string range.

Promise: Listed queries answer as OpenSearch 3.5 does.
code:["*" TO b] misses the keyword #1. OpenSearch 3.5 finds it.
--control omits the quotes.
"""
import sys

from common import call_api
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def check_responses(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/scans", {"mappings": {"properties": {"code": {"type": "keyword"}}}})
    call_api(port, "POST", "/scans/_doc?refresh=true", {"code": "#1"})
    query = "code:[* TO b]" if IS_CONTROL else 'code:["*" TO b]'
    count = call_api(port, "POST", "/scans/_count", {"query": {"query_string": {"query": query}}})["count"]
    return count != 1, f"count: {count}"


run_fault_scenario(check_responses, 1, 1)
