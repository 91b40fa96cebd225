"""A node that runs for 5% of the time keeps its primaries, so bulks through the healthy nodes run at its pace.

The node is stopped for 950 ms of every second. Expected: it loses its primaries, health names it, only its own check for
the load balancer fails, and all of that ends after the fault. VARIANT=leader throttles the Raft leader.
"""
import os

from common import Cluster, is_writable, log_message, send_request, wait_until
from faults import Load, Throttle, count_primaries, create_streams, get_health, get_raft_leader, list_node_names, observe_load, run_fault_scenario


def list_problems(port: int) -> list[tuple[str, str]]:
    health = send_request(port, "GET", "/_cluster/health", timeout=10)[1]
    return [(problem["node"], problem["check"]) for problem in health.get("problems", [])]


def check_roles(cluster: Cluster) -> tuple[bool, str]:
    streams, leader = create_streams(cluster, 24), get_raft_leader(cluster)
    slow_node = next(name for name in list_node_names(cluster) if (name == leader) == (os.environ.get("VARIANT") == "leader"))
    slow_port = cluster.get_port(slow_node)
    ports = [cluster.get_port(name) for name in list_node_names(cluster) if name != slow_node]
    load = Load(streams, ports * 2, ports, bulk_size=480, interval=0.02, note_bytes=40)
    observe_load(load, 5, "baseline")
    if slow_node not in count_primaries(ports[0]):
        raise RuntimeError(f"{slow_node} has no primary before the fault")

    def has_lost_primaries() -> bool:
        primary_counts = count_primaries(ports[0])
        return sum(primary_counts.values()) == len(streams) and slow_node not in primary_counts

    throttle = Throttle(cluster, slow_node, 0.95, 0.05)
    try:
        seconds = {
            "handover": wait_until(has_lost_primaries, 60),
            "health": wait_until(lambda: (slow_node, "throttled") in list_problems(ports[0]), 20),
            "load_balancer": wait_until(
                lambda: send_request(slow_port, "GET", "/_failover/writable")[0] == 503 and all(map(is_writable, ports)), 20),
        }
        observe_load(load, 5, "after the handover")
    finally:
        throttle.stop()
    seconds["recovery"] = wait_until(lambda: is_writable(slow_port) and get_health(ports[0]) == "green", 120)
    log_message("seconds until each step:", seconds)
    is_history_correct = load.verify_history(cluster, 20)
    return None in seconds.values() or not is_history_correct, f"seconds until each step: {seconds}; correct history: {is_history_correct}"


run_fault_scenario(check_roles, 1, 3)
