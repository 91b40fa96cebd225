"""Promise: one `accept_loss` is enough for a region that is gone for good, also across restarts and promotions.

Steps: south follows a group of three from outside, all on $CONVOY_LEVEL_3_RELEASE. Kill south, switch over to east, upgrade home and east,
and accept the loss. Restart the group's clusters, now with west upgraded too.
Expected: the feature level rises. Actual: it waits for south.
--control sends `accept_loss` after the restart instead.
"""
import os

from _operations import IS_CONTROL, get_count, get_feature_level, run_case, start_nodes, stop_nodes, store_events

from common import call_api, is_writable, wait_until
from faults import skip_case

LAST_RELEASE = os.environ.get("CONVOY_LEVEL_3_RELEASE") or skip_case("CONVOY_LEVEL_3_RELEASE is not set")


def replicate_index(nodes, index):
    store_events(nodes[0].port, index, range(10))
    wait_until(lambda: all(get_count(node.port, index) == 10 for node in nodes), 60, f"every cluster has {index}")


def restart_upgraded(nodes: list, group: list):
    """Returns the leader of `group` after the restart of `nodes`."""
    stop_nodes(nodes)
    start_nodes(nodes)
    wait_until(lambda: any(is_writable(node.port) for node in group), 90, "the group has a writable leader")
    return next(node for node in group if is_writable(node.port))


def run_steps(deployment):
    home, east, west, south = nodes = [deployment.create_node(f"{name}-0", cluster_name=name) for name in ("home", "east", "west", "south")]
    group = [home, east, west]
    start_nodes(nodes, LAST_RELEASE)
    for node in nodes:
        call_api(node.port, "PUT", "/_cluster/settings", {"persistent": {
            f"cluster.remote.{remote.cluster_name}.seeds": [f"127.0.0.1:{remote.transport_port}"] for remote in nodes if remote is not node}})
    for node in nodes[1:]:
        call_api(node.port, "PUT", "/_ccr/auto_follow/all", {"remote_cluster": "home", "leader_index_patterns": ["*"]})
    replicate_index(nodes, "orders")
    for node in group:
        call_api(node.port, "PUT", "/_failover/group", {"clusters": [member.cluster_name for member in group]})
    replicate_index(nodes, "parcels")
    south.kill()
    call_api(east.port, "POST", "/_failover/promote")
    wait_until(lambda: list(call_api(east.port, "GET", "/_failover")["unreconciled_shards"]) == ["south"], 60, "east awaits only south")
    leader = restart_upgraded([home, east], group)
    if not IS_CONTROL:
        call_api(leader.port, "POST", "/_failover/accept_loss")
    leader = restart_upgraded(group, group)
    if IS_CONTROL:
        call_api(leader.port, "POST", "/_failover/accept_loss")
    has_risen = wait_until(lambda: (get_feature_level(leader.port) or 0) > 3, 20) is not None
    return not has_risen, f"the leader reports {call_api(leader.port, 'GET', '/_cluster/upgrade')}"


run_case(run_steps)
