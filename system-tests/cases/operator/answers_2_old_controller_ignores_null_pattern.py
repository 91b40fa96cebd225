"""An upgraded node passes a null for index.lifecycle or index.lifecycle.* to an old controller, which keeps the template's policy.

Promise: an index is deleted only by its own policy, and an unsupported key gets 400.
Steps: upgrade one node that does not lead Raft. Through it, create indices with those nulls, under a template with a retention of 3 s.
Expected: each index is refused or kept. Actual: each gets 200 and is deleted.
--control upgrades every node.
"""
import os

from _operations import IS_CONTROL, get_feature_level, run_case
from _upgrade import start_mixed_cluster, upgrade_nodes

from common import call_api, send_request, wait_until

NULL_KEYS_BY_INDEX = {"logs-parent": "index.lifecycle", "logs-pattern": "index.lifecycle.*"}


def run_scenario(deployment):
    nodes = start_mixed_cluster(deployment, os.environ["CONVOY_LAST_RELEASE"])
    port = nodes[0].port
    if IS_CONTROL:
        upgrade_nodes(nodes[1:])
        wait_until(lambda: (get_feature_level(port) or 0) >= 3, 60, "feature level 3")
    call_api(port, "PUT", "/_ilm/policy/short", {"policy": {"phases": {"delete": {"min_age": "3s", "actions": {"delete": {}}}}}})
    call_api(port, "PUT", "/_index_template/logs", {"index_patterns": ["logs-*"], "template": {"settings": {"index.lifecycle.name": "short"}}})
    statuses = {index: send_request(port, "PUT", f"/{index}", {"settings": {key: None}}, timeout=70)[0] for index, key in NULL_KEYS_BY_INDEX.items()}
    if not set(statuses.values()) <= {200, 400}:
        raise RuntimeError(f"expected the status 200 or 400, got {statuses}")
    call_api(port, "PUT", "/logs-expiring")
    wait_until(lambda: send_request(port, "GET", "/logs-expiring")[0] == 404, 60, "the policy deletes the later index")
    deleted = [index for index, status in statuses.items() if status == 200 and send_request(port, "GET", f"/{index}")[0] == 404]
    return bool(deleted), f"the creations got {statuses}; deleted: {deleted}"


run_case(run_scenario)
