"""Promise: the feature level rises only once every cluster supports it, and a returning leader hands over its writes and follows.

Steps: east follows home without a group, both on $CONVOY_LEVEL_3_RELEASE. Upgrade east, kill home, promote east, and start home again.
Write a document through east, and then a later version through home.
Expected: the level stays 3, home follows east, and both return the later version, also after home's upgrade.
--control leaves east on the last release until the end.
"""
import os

from _operations import IS_CONTROL, get_count, get_feature_level, run_case, start_nodes, store_events

from common import call_api, send_request, wait_until
from faults import skip_case

LAST_RELEASE = os.environ.get("CONVOY_LEVEL_3_RELEASE") or skip_case("CONVOY_LEVEL_3_RELEASE is not set")


def run_steps(deployment):
    home, east = (deployment.create_node(f"{name}-0", cluster_name=name) for name in ("home", "east"))
    start_nodes([home, east], LAST_RELEASE)
    for node, remote in (home, east), (east, home):
        call_api(node.port, "PUT", "/_cluster/settings",
                 {"persistent": {f"cluster.remote.{remote.cluster_name}.seeds": [f"127.0.0.1:{remote.transport_port}"]}})
    call_api(east.port, "PUT", "/_ccr/auto_follow/all", {"remote_cluster": "home", "leader_index_patterns": ["*"]})
    store_events(home.port, "orders", range(10))
    wait_until(lambda: get_count(east.port, "orders") == 10, 60, "east has the events")
    if not IS_CONTROL:
        east.stop()
        start_nodes([east])
    home.kill()
    call_api(east.port, "POST", "/_failover/promote")
    wait_until(lambda: (get_feature_level(east.port) or 0) >= 4, 20)
    level = get_feature_level(east.port)
    start_nodes([home], LAST_RELEASE)
    is_following = wait_until(lambda: send_request(home.port, "GET", "/_failover")[1].get("leader") == "east", 30) is not None
    call_api(east.port, "PUT", "/orders/_doc/order", {"version": 1})
    call_api(home.port, "PUT", "/orders/_doc/order", {"version": 2})
    for node in [home, east] if IS_CONTROL else [home]:
        node.stop()
        start_nodes([node])
    path = "/orders/_doc/order?max_staleness=1s"
    versions = []
    for node in home, east:
        wait_until(lambda port=node.port: send_request(port, "GET", path)[0] == 200, 60, f"a fresh read on {node.name}")
        versions.append(call_api(node.port, "GET", "/orders/_doc/order")["_source"]["version"])
    return (level != 3 or not is_following or versions != [2, 2],
            f"east's level before home's upgrade: {level}; home followed: {is_following}; final versions: {versions}, expected [2, 2]")


run_case(run_steps)
