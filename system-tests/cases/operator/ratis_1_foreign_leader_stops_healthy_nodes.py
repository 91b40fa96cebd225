"""Promises: a controller that has lost its disk can be started empty. A disk of another cluster affects no other node.

Steps: grow from one controller to three. home-0 needs no restart for that, and its file still lists only itself. It loses its disk, and
starts empty while the two healthy controllers are paused. Resume them.
Expected: home-1 and home-2, a majority with current disks, keep running and serve the 100 events.
Actual: home-0 founds a second cluster. The healthy nodes take it for their Raft leader and exit. home-0 answers 404 with green health.
--control lists all three controllers in the file of home-0.
"""
import shutil
import signal

from _operations import IS_CONTROL, get_count, run_case, start_nodes, store_events, wait_for_green

from common import call_api, log_message, send_request, wait_until


def run_steps(deployment):
    def list_members():
        controllers = send_request(first.port, "GET", "/_cluster/controllers")[1].get("controllers", [])
        return [controller["name"] for controller in controllers if controller["member"] and controller["last_log_index"] > 0]

    nodes = first, *healthy = deployment.create_nodes(3, 1)
    start_nodes(nodes)
    store_events(first.port, "orders", range(100))
    for node in healthy:
        node.stop()
        node.controllers = nodes
        start_nodes([node])
        call_api(first.port, "PUT", f"/_cluster/controllers/{node.name}")
        wait_until(lambda: node.name in list_members(), 40, f"{node.name} replicates")
    wait_for_green(first.port)

    first.kill()
    shutil.rmtree(first.data_directory)
    for node in healthy:
        node.process.send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        first.controllers = nodes
    first.start()
    wait_until(lambda: send_request(first.port, "GET", "/_cluster/controllers")[0] == 200, 90, "home-0 opens its port")
    for node in healthy:
        node.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not any(node.is_running() for node in healthy), 15)
    exit_statuses = [node.process.poll() for node in healthy]
    for node in healthy:
        log_message(node.name, *node.find_log_lines("does not follow")[:1])
    is_served = not any(exit_statuses) and wait_until(lambda: get_count(healthy[0].port, "orders") == 100, 30) is not None
    return not is_served, (
        f"exit statuses of the healthy nodes: {exit_statuses}; they serve the events: {is_served}; "
        f"home-0 answers a count with {send_request(first.port, 'GET', '/orders/_count')[0]}, "
        f"and its health is {send_request(first.port, 'GET', '/_cluster/health')[1].get('status')}")


run_case(run_steps)
