"""Promise: writes continue while a minority of the nodes is down.

Steps: three controllers hold 100 events. Kill all, and start two on their own disks.
Expected: the two join. Actual: both abstain until the third answers or an operator sends `_trust_local_log`.
--control starts all three.
"""
from _operations import IS_CONTROL, run_case, start_nodes, store_events, wait_for_green

from common import call_api, send_request, wait_until


def run_steps(deployment):
    nodes = deployment.create_nodes(3, 3)
    start_nodes(nodes)
    store_events(nodes[0].port, "orders", range(100))
    wait_for_green(nodes[0].port)
    for node in nodes:
        node.kill()
    survivors = nodes if IS_CONTROL else nodes[:2]
    for node in survivors:
        node.start()
    for node in survivors:
        wait_until(lambda: send_request(node.port, "GET", "/_cluster/controllers")[0] == 200, 90, f"{node.name} opens its port")
    has_joined = wait_until(lambda: all(node.has_joined() for node in survivors), 30) is not None
    problems = [controller["problem"] for controller in call_api(nodes[0].port, "GET", "/_cluster/controllers")["controllers"]]
    return not has_joined, f"{len(survivors)} of 3 controllers run; joined: {has_joined}; problems: {problems}"


run_case(run_steps)
