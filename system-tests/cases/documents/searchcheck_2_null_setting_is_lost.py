"""searchcheck-2: a null that exempts an index from a lifecycle policy is lost, and the policy deletes the index.

One template is read and put again. One index is created with "lifecycle": null, which must exempt it or get 400.
--control puts the template once, and spells the key in full.
"""
import sys

from common import call_api, is_writable, send_request, wait_until
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def is_deleted(port, index):
    return send_request(port, "GET", f"/{index}/_count")[0] == 404


def create_exempt_indices(cluster):
    port = cluster.get_port("home")
    wait_until(lambda: is_writable(port), 60, "home is writable")
    call_api(port, "PUT", "/_ilm/policy/short", {"policy": {"phases": {"delete": {"min_age": "3s", "actions": {"delete": {}}}}}})
    call_api(port, "PUT", "/_component_template/base", {"template": {"settings": {"index.lifecycle.name": "short"}}})
    call_api(port, "PUT", "/_index_template/logs", {"index_patterns": ["logs-*"], "composed_of": ["base"]})
    call_api(port, "PUT", "/_index_template/audit", {
        "index_patterns": ["audit-*"], "composed_of": ["base"], "template": {"settings": {"index.lifecycle.name": None}}})
    if not IS_CONTROL:
        stored = call_api(port, "GET", "/_index_template/audit")["index_templates"][0]["index_template"]
        call_api(port, "PUT", "/_index_template/audit", stored)
    exempt_indices = ["audit-1"]
    status, _ = send_request(port, "PUT", "/logs-kept", {"settings": {"lifecycle": {"name": None} if IS_CONTROL else None}})
    if status == 200:
        exempt_indices.append("logs-kept")
    elif status != 400 or IS_CONTROL:
        raise RuntimeError(f"PUT /logs-kept: status {status}")
    for index in [*exempt_indices, "logs-expiring"]:
        call_api(port, "PUT", f"/{index}/_doc/1", {"serial": 1})
    wait_until(lambda: is_deleted(port, "logs-expiring"), 60, "the policy deletes the newest index")
    deleted = [index for index in exempt_indices if is_deleted(port, index)]
    return bool(deleted), f"of the exempt indices {exempt_indices}, the policy deleted {deleted}"


run_fault_scenario(create_exempt_indices, 1, 1)
