"""Two nodes that reach the Raft leader but not each other fail every bulk that they receive, for as long as that lasts.

Expected: in the last 20 of 60 s, each node completes bulks or fails the load balancer's health check.
VARIANT=isolated cuts one of four nodes off from all but the Raft leader.
"""
import os
import time

from common import is_writable
from faults import Load, count_primaries, create_streams, get_health, get_raft_leader, list_node_names, observe_load, run_fault_scenario

NODE_COUNT = 4 if os.environ.get("VARIANT") == "isolated" else 3


def check_bulks(cluster):
    streams = create_streams(cluster, 12)
    leader = get_raft_leader(cluster)
    others = [name for name in list_node_names(cluster) if name != leader]
    ports = [cluster.get_port(name) for name in others]
    load = Load(streams, ports + [cluster.get_port(leader)], ports, timeout=5)
    if not observe_load(load, 5, "baseline")["complete"]:
        raise RuntimeError("no bulk was acknowledged before the fault")
    for name in others[:-1]:
        cluster.run_command("partition", others[-1], name)
    time.sleep(40)
    start = time.monotonic()
    time.sleep(20)
    results = {name: (load.measure_interval(start, ports=[port]), is_writable(port)) for name, port in zip(others, ports)}
    state = f"the Raft leader reports health {get_health(cluster.get_port(leader))} and primaries {count_primaries(cluster.get_port(leader))}"
    cluster.run_command("heal")
    is_history_correct = load.verify_history(cluster, 15)
    return any(not summary["complete"] and writable for summary, writable in results.values()) or not is_history_correct, "; ".join([
        *(f"{name}: {summary['complete']} of {summary['bulks']} bulks complete, p50 {summary['p50_ms']} ms, items {summary['items']}, "
          f"writable {writable}" for name, (summary, writable) in results.items()), state])


run_fault_scenario(check_bulks, 1, NODE_COUNT)
