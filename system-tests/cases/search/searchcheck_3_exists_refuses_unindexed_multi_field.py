"""searchcheck-3: `exists` on an object gets 400 for a multi-field that is not indexed, although its parent is searchable.

--control indexes the multi-field.
"""
import sys

from common import call_api, is_writable, send_request, wait_until
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def count_users(cluster):
    port = cluster.get_port("home")
    wait_until(lambda: is_writable(port), 60, "home is writable")
    name = {"type": "keyword", "fields": {"text": {"type": "text", "index": IS_CONTROL}}}
    call_api(port, "PUT", "/logins", {"mappings": {"properties": {"user": {"properties": {"name": name}}}}})
    for source in ({"user": {"name": "dispatcher"}}, {}):
        call_api(port, "POST", "/logins/_doc?refresh=true", source)
    status, response = send_request(port, "POST", "/logins/_count", {"query": {"exists": {"field": "user"}}})
    if status not in (200, 400):
        raise RuntimeError(f"_count: status {status}")
    return response.get("count") != 1, f"status {status}, count {response.get('count')}, expected 1"


run_fault_scenario(count_users, 1, 1)
