"""Promise: a cluster whose majority has lost its Raft files waits for `_trust_local_log?accept_data_loss=true`.

Steps: three controllers. Kill S, and write 100 events to a new index. The other two lose their disks. Start all three, and send nothing.
Expected: the cluster waits for the operator. Actual: the empty controllers elect S, the index gets 404, and health is green.
--control stops S with SIGTERM, which leaves a Raft snapshot on its disk.
"""
import shutil

from _operations import IS_CONTROL, run_case, start_nodes, store_events, wait_for_green

from common import count_documents, send_request, wait_until


def run_steps(deployment):
    nodes = survivor, *emptied = deployment.create_nodes(3, 3)
    start_nodes(nodes)
    wait_for_green(survivor.port)
    if IS_CONTROL:
        survivor.stop()
    else:
        survivor.kill()
    store_events(emptied[0].port, "orders", range(100))
    for node in emptied:
        node.kill()
        shutil.rmtree(node.data_directory)
    for node in nodes:
        node.start()
    for node in nodes:
        wait_until(lambda: send_request(node.port, "GET", "/_cluster/controllers")[0] == 200, 90, f"{node.name} opens its port")
    wait_until(lambda: all(node.has_joined() for node in nodes), 20)
    status = count_documents(survivor.port, "orders")[0]
    health = send_request(survivor.port, "GET", "/_cluster/health")[1].get("status")
    return status in (200, 404), f"without _trust_local_log, a count of 100 acknowledged events got {status}; health {health}"


run_case(run_steps)
