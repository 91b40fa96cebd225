"""While one follower runs 0.4.0, upgraded clusters answer as complete a search that misses a value which their merge could not index.

Promise: a search that may miss an acknowledged value is `incomplete`.
Steps: east and west follow home. Upgrade home and east. With both followers down, home stores a text in a new field, and stops.
East is promoted and stores a number in that field. Home and west return.
Expected: at feature level 4, east's `exists` query is incomplete, and accept_loss?unindexed_values=true ends that.
Actual: it is complete without home's document.
--control upgrades west too.
"""
import os

from _operations import IS_CONTROL, Deployment, get_count, get_feature_level, run_case, start_nodes, stop_nodes, store_events

from common import call_api, is_reconciled, is_writable, send_request, wait_until
from faults import skip_case

LAST_RELEASE = os.environ.get("CONVOY_LEVEL_4_RELEASE") or skip_case("CONVOY_LEVEL_4_RELEASE is not set")


def run_steps(deployment: Deployment) -> tuple[bool, str]:
    members = home, east, west = [deployment.create_node(f"{name}-0", cluster_name=name) for name in ("home", "east", "west")]
    start_nodes(members, LAST_RELEASE)
    seeds = {f"cluster.remote.{node.cluster_name}.seeds": [f"127.0.0.1:{node.transport_port}"] for node in members}
    for node in members:
        call_api(node.port, "PUT", "/_cluster/settings", {"persistent": seeds})
    for node in (east, west):
        call_api(node.port, "PUT", "/_ccr/auto_follow/all", {"remote_cluster": "home", "leader_index_patterns": ["*"]})
    store_events(home.port, "orders", range(10))
    wait_until(lambda: get_count(east.port, "orders") == get_count(west.port, "orders") == 10, 60, "the followers have the index")
    stop_nodes(members)
    start_nodes([home])
    wait_until(lambda: is_writable(home.port), 90, "home is writable")
    call_api(home.port, "PUT", "/orders/_doc/tail", {"weight": "heavy"})
    stop_nodes([home])
    start_nodes([east])
    wait_until(lambda: send_request(east.port, "POST", "/_failover/promote", timeout=40)[0] == 200, 90, "east is promoted")
    wait_until(lambda: send_request(east.port, "PUT", "/orders/_doc/later", {"weight": 5})[0] in (200, 201), 60, "east takes a write")
    start_nodes([home])
    if IS_CONTROL:
        start_nodes([west])
    else:
        start_nodes([west], LAST_RELEASE)
    wait_until(lambda: is_reconciled(east.port) and send_request(east.port, "GET", "/orders/_count?max_staleness=0")[0] == 200, 90, "the merge")

    def count_weights() -> dict:
        return call_api(east.port, "POST", "/orders/_count", {"query": {"exists": {"field": "weight"}}})

    response = count_weights()
    if not IS_CONTROL and get_feature_level(east.port) != 4:
        raise RuntimeError("west should hold the feature level back")
    summary = f"the query counts {response['count']} of 2 documents, with {response['_freshness']}"
    if not response["_freshness"]["incomplete"]:
        return response["count"] != 2, summary
    call_api(east.port, "POST", "/_failover/accept_loss?unindexed_values=true")
    wait_until(lambda: not count_weights()["_freshness"]["incomplete"], 60, "the query is complete")
    return False, summary


run_case(run_steps)
