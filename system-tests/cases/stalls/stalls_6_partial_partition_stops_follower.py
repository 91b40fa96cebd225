"""A follower region that cannot reach one leader node stops following that node's shards, although it reaches their backups.

VARIANT=follower_node cuts one follower node off from the leader region instead, and VARIANT=follower_raft_leader the follower's Raft leader.
Expected: max_staleness=2s reads on the follower succeed in the last 20 of 60 s.
"""
import os
import time

from common import call_api, count_documents
from faults import Load, create_streams, get_health, get_raft_leader, list_node_names, observe_load, run_fault_scenario


def check_follower(cluster):
    streams = create_streams(cluster, 12)
    home, east_leader = cluster.get_port(get_raft_leader(cluster)), get_raft_leader(cluster, "east")
    east = cluster.get_port(east_leader)
    load = Load(streams, [home], [east])
    if not observe_load(load, 5, "baseline")["reads"].get(200):
        raise RuntimeError("no read succeeded on east before the fault")
    variant = os.environ.get("VARIANT", "")
    region, other_region = ("east", "home") if variant.startswith("follower_") else ("home", "east")
    raft_leader = get_raft_leader(cluster, region)
    node = next(name for name in list_node_names(cluster, region) if (name == raft_leader) == variant.endswith("_raft_leader"))
    cluster.run_command("partition", node, other_region)
    time.sleep(40)
    last = observe_load(load, 20, "last 20 s")
    state = (f"east counts {count_documents(east, 'ev-*')[1]} of {load.count_acknowledged()} events, reports "
             f"{call_api(east, 'GET', '/_ccr/stats?filter_path=lag_*')} and health {get_health(east)}")
    cluster.run_command("heal")
    is_history_correct = load.verify_history(cluster, 20)
    return last["reads"].get(200, 0) < 0.9 * sum(last["reads"].values()) or not is_history_correct, (
        f"40 to 60 s after {node} lost its link to {other_region}, reads by status {last['reads']}; {state}")


run_fault_scenario(check_follower, 2, 3)
