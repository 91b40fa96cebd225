"""Promise: a merge keeps the fields that only the former leader has mapped, and complete searches find every acknowledged document.

Steps: a group of three has been upgraded from $CONVOY_LEVEL_3_RELEASE, and only a dead node of home holds the level back.
east and west go down, the dead node is removed, and home goes to level 4. home maps an `unsigned_long` and a `wildcard` field, stores
a document and dies. east takes over at level 3. west dies, home returns and is merged, and west returns.
Expected: at level 4, both fields have their types, and a query on each finds the document.
--control lets east and west copy the level before they go down.
"""
import os
import time

from _operations import IS_CONTROL, Deployment, Node, get_count, get_feature_level, run_case, start_nodes, stop_nodes, store_events

from common import call_api, is_reconciled, is_writable, log_message, send_request, wait_until
from faults import skip_case

LAST_RELEASE = os.environ.get("CONVOY_LEVEL_3_RELEASE") or skip_case("CONVOY_LEVEL_3_RELEASE is not set")
TYPES = {"counter": "unsigned_long", "path": "wildcard"}
DOCUMENT = {"counter": 2**63 + 5, "path": "/Depots/Bergen"}


def form_group(members: list[Node]) -> None:
    seeds = {f"cluster.remote.{node.cluster_name}.seeds": [f"127.0.0.1:{node.transport_port}"] for node in members}
    for node in members:
        call_api(node.port, "PUT", "/_cluster/settings", {"persistent": seeds})
    for node in members[1:]:
        call_api(node.port, "PUT", "/_ccr/auto_follow/all", {"remote_cluster": "home", "leader_index_patterns": ["*"]})
    for node in members:
        call_api(node.port, "PUT", "/_failover/group", {"clusters": [member.cluster_name for member in members]})
    wait_until(lambda: is_reconciled(members[0].port), 60, "home leads the group")


def run_steps(deployment: Deployment) -> tuple[bool, str]:
    members = home, east, west = [deployment.create_node(f"{name}-0", cluster_name=name) for name in ("home", "east", "west")]
    dead_node = deployment.create_node("home-1", [home], holds_data=False)
    start_nodes([*members, dead_node], LAST_RELEASE)
    form_group(members)
    store_events(home.port, "orders", range(10))
    wait_until(lambda: get_count(east.port, "orders") == get_count(west.port, "orders") == 10, 60, "the followers have the index")
    stop_nodes([*members, dead_node])
    start_nodes(members)
    wait_until(lambda: is_reconciled(home.port) and call_api(home.port, "GET", "/_cluster/upgrade")["waiting_for"] == ["node [home-1]"],
               60, "only the dead node holds the level back")
    if not IS_CONTROL:
        east.kill()
        west.kill()
    send_request(home.port, "POST", "/_nodes/home-1/_remove", timeout=1)
    wait_until(lambda: all((get_feature_level(node.port) or 0) >= 4 for node in members if node.is_running()), 8, "the level rises")
    east.kill()
    west.kill()
    call_api(home.port, "PUT", "/orders/_mapping", {"properties": {name: {"type": TYPES[name]} for name in TYPES}})
    call_api(home.port, "PUT", "/orders/_doc/tail", DOCUMENT)
    home.kill()
    start_nodes([east, west])
    wait_until(lambda: is_writable(east.port) or is_writable(west.port), 90, "a failover")
    leader, follower = (east, west) if is_writable(east.port) else (west, east)
    follower.kill()
    time.sleep(10)
    start_nodes([home])
    wait_until(lambda: send_request(leader.port, "GET", "/orders/_doc/tail?preference=_local", timeout=3)[0] == 200, 20)
    log_message("level of the leader after home's return:", get_feature_level(leader.port))
    start_nodes([follower])
    wait_until(lambda: any(is_reconciled(node.port) and (get_feature_level(node.port) or 0) >= 4 for node in members), 90, "the merge and level 4")
    counts = {name: call_api(leader.port, "POST", "/orders/_count?max_staleness=0", {"query": {"wildcard": {name: "/Depots/*"}} if name == "path"
                                                                                     else {"range": {name: {"gt": 0}}}})["count"] for name in TYPES}
    fields = call_api(leader.port, "GET", "/orders/_mapping")["orders"]["mappings"]["properties"]
    types = {name: fields.get(name, {}).get("type") for name in TYPES}
    return types != TYPES or set(counts.values()) != {1}, f"types {types}, expected {TYPES}; complete counts {counts}, expected 1 each"


run_case(run_steps)
