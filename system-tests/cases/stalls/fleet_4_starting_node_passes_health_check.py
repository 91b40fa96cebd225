"""A node that has just restarted passes the writers' health check, although its cores are busy with the start.

Expected in a region of 12 nodes: the restarted node fails the check, accepts a write nevertheless, and passes later.
Most other nodes pass all the time, also right after the start of all.
"""
from common import Cluster, is_writable, run_scenario, send_request, wait_until

NODE_COUNT = 12


def is_diverting(port: int) -> bool:
    status, body = send_request(port, "GET", "/_failover/writable")
    return status == 503 and "just started" in body.get("reason", "")


def check_restart(cluster: Cluster) -> tuple[bool, str]:
    ports = {node["name"]: cluster.get_port(node["name"]) for node in cluster.list_nodes()}
    name = list(ports)[-1]
    cluster.run_command("kill", name)
    cluster.run_command("start", name)
    port = ports.pop(name)
    wait_until(lambda: send_request(port, "GET", "/_failover")[1].get("writable"), 60, "the restarted node has joined")
    results = {
        "diverts": wait_until(lambda: is_diverting(port), 20) is not None,
        "others_pass": wait_until(lambda: sum(map(is_writable, ports.values())) >= NODE_COUNT // 2, 20) is not None,
        "accepts_write": wait_until(lambda: send_request(port, "PUT", "/plain/_doc/1", {"value": 1})[0] in (200, 201), 60) is not None,
        "passes_later": wait_until(lambda: is_writable(port), 120) is not None,
    }
    return not all(results.values()), str(results)


run_scenario(check_restart, 1, NODE_COUNT)
