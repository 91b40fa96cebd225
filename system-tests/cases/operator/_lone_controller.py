"""Restores the first of three controllers to a snapshot from before the others were added."""
import time

from _operations import (
    IS_CONTROL,
    Deployment,
    copy_directory,
    get_count,
    get_store_config,
    start_nodes,
    stop_nodes,
    store_events,
    wait_for_green,
)

from common import call_api, is_writable, restore_snapshot, send_request, wait_until, write_events


def restore_first_controller(deployment: Deployment, is_store_down: bool, returns_store_first: bool = False) -> tuple[bool, str]:
    # The local cluster only provides the object store.
    store_config = get_store_config(deployment.start_local_cluster(1, 1))
    deployment.cluster.run_command("kill", "home-0")
    nodes = [deployment.create_node(f"home-{number}", object_store=store_config) for number in range(3)]
    first = nodes[0]
    start_nodes([first])
    store_events(first.port, "before", range(10))
    first.stop()
    copy_directory(first.data_directory, first.data_directory + ".old")
    start_nodes([first])

    def count_members() -> int:
        controllers = send_request(first.port, "GET", "/_cluster/controllers")[1].get("controllers", [])
        return sum(controller["member"] and controller["last_log_index"] > 0 for controller in controllers)

    for member_count, node in enumerate(nodes[1:], 2):
        node.controllers = nodes[:member_count]
        start_nodes([node])
        call_api(first.port, "PUT", f"/_cluster/controllers/{node.name}")
        wait_until(lambda count=member_count: count_members() == count, 30, f"{node.name} is a Raft member")
    wait_for_green(first.port)
    # After a restart, a cluster needs 10 s to own its prefix in the store.
    time.sleep(15)
    stop_nodes(nodes)

    restore_snapshot(first.data_directory + ".old", first.data_directory)
    for node in nodes if IS_CONTROL else nodes[1:]:
        node.controllers = nodes
    if is_store_down:
        deployment.cluster.run_command("kill", "home-store")
    first.start()
    wait_until(lambda: send_request(first.port, "GET", "/_cluster/controllers")[0] == 200, 60, "the first node opens its port")
    wait_until(lambda: is_writable(first.port), 15)
    if returns_store_first:
        checks = [problem["check"] for problem in send_request(first.port, "GET", "/_cluster/health")[1].get("problems", [])]
        deployment.cluster.run_command("start", "home-store")
        wait_until(lambda: not first.is_running(), 45)
        wait_until(lambda: not first.is_running() or is_writable(first.port), 30)
    acknowledged_count = len(write_events(first.port, "after", range(10), timeout=5))
    if returns_store_first and acknowledged_count == 0:
        return not IS_CONTROL and "only_controller" not in checks, f"no event was acknowledged after the store had returned; health had listed {checks}"

    if is_store_down and not returns_store_first:
        deployment.cluster.run_command("start", "home-store")

    def has_recovered() -> bool:
        # A supervisor restarts the nodes that exit.
        for node in nodes:
            if not node.is_running():
                node.start()
        # A node that has run alone has a boot that the others lack, and so waits for an operator.
        serving_nodes = nodes[1:] if is_store_down and not IS_CONTROL else nodes
        return count_members() == 3 and all(get_count(node.port, "before") == 10 for node in serving_nodes)

    wait_until(has_recovered, 120, "three controllers serve the first index")
    stored_count = get_count(nodes[1].port, "after") or 0
    return stored_count < acknowledged_count, f"{acknowledged_count} events were acknowledged, and {stored_count} are stored"
