"""An upgraded node passes an ambiguous policy and a null policy name to an old controller, which then deletes data.

Promise: an ambiguous policy gets 400, and an index is deleted only by its own policy.
Steps: upgrade one node that does not lead Raft. Through it, put a policy with the unit M and one with "delete": false, and create
an index whose null index.lifecycle.name exempts it from its template's retention of 3 s.
Expected: 400 for both policies, and the index is refused or kept. Actual: 200 for both, and the index is deleted.
--control upgrades every node.
"""
import os

from _operations import IS_CONTROL, get_feature_level, run_case
from _upgrade import start_mixed_cluster, upgrade_nodes

from common import call_api, send_request, wait_until

NULL_POLICY = {"settings": {"index.lifecycle.name": None}}


def create_policy(min_age, action):
    return {"policy": {"phases": {"delete": {"min_age": min_age, "actions": {"delete": action}}}}}


def run_scenario(deployment):
    nodes = start_mixed_cluster(deployment, os.environ["CONVOY_LAST_RELEASE"])
    port = nodes[0].port
    if IS_CONTROL:
        upgrade_nodes(nodes[1:])
        wait_until(lambda: (get_feature_level(port) or 0) >= 3, 60, "feature level 3")
    policy_statuses = [send_request(port, "PUT", "/_ilm/policy/ambiguous", policy)[0]
                       for policy in (create_policy("1M", {}), create_policy("1d", False))]
    call_api(port, "PUT", "/_ilm/policy/short", create_policy("3s", {}))
    call_api(port, "PUT", "/_index_template/logs", {"index_patterns": ["logs-*"], "template": {"settings": {"index.lifecycle.name": "short"}}})
    plain_status = send_request(port, "PUT", "/without-template", NULL_POLICY)[0]
    exempt_status = send_request(port, "PUT", "/logs-exempt", NULL_POLICY)[0]
    call_api(port, "PUT", "/logs-expiring")
    wait_until(lambda: send_request(port, "GET", "/logs-expiring")[0] == 404, 60, "the policy deletes the later index")
    is_deleted = exempt_status == 200 and send_request(port, "GET", "/logs-exempt")[0] == 404
    return policy_statuses != [400, 400] or plain_status != 200 or is_deleted, (
        f"the policies got {policy_statuses}, an index without a template {plain_status}, and the exempt one {exempt_status}; deleted: {is_deleted}")


run_case(run_scenario)
