"""searchcheck-4: `exists` on an object ignores a child with `enabled: false`, so its negation deletes documents that have the object.

The manual promises a 400. --control enables the child.
"""
import sys

from common import call_api, is_writable, send_request, wait_until
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def delete_without_request(cluster):
    port = cluster.get_port("home")
    wait_until(lambda: is_writable(port), 60, "home is writable")
    request = {"properties": {"id": {"type": "keyword"}, "body": {"type": "object", "enabled": IS_CONTROL}}}
    call_api(port, "PUT", "/calls", {"mappings": {"properties": {"request": request}}})
    call_api(port, "PUT", "/calls/_doc/1?refresh=true", {"request": {"body": {"serial": 1}}})
    query = {"bool": {"must_not": {"exists": {"field": "request"}}}}
    status, response = send_request(port, "POST", "/calls/_delete_by_query", {"query": query})
    if status not in (200, 400):
        raise RuntimeError(f"_delete_by_query: status {status}")
    return bool(response.get("deleted")), f"status {status}, deleted {response.get('deleted')} documents that have [request]"


run_fault_scenario(delete_without_request, 1, 1)
