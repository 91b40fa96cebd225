"""Promise: a cluster whose majority has lost its Raft files waits for `_trust_local_log?accept_data_loss=true`.

Steps: three controllers. One is down while S crashes and restarts, so S gets `_trust_local_log`. The cluster becomes green again. Later,
pause S, write 100 events to a new index, and let the other two lose their disks. Start them empty, resume S, and send nothing.
Expected: the cluster waits for the operator. Actual: it revives the outdated log of S, and the index gets 404.
--control resolves the first outage by starting the missing controller.
"""
import shutil
import signal

from _operations import IS_CONTROL, run_case, start_nodes, store_events, wait_for_green

from common import call_api, count_documents, send_request, wait_until


def run_steps(deployment):
    def wait_for_port(node):
        wait_until(lambda: send_request(node.port, "GET", "/_cluster/controllers")[0] == 200, 90, f"{node.name} opens its port")

    nodes = survivor, *emptied = deployment.create_nodes(3, 3)
    start_nodes(nodes)
    wait_for_green(survivor.port)
    emptied[0].kill()
    survivor.kill()
    survivor.start()
    if not IS_CONTROL:
        wait_for_port(survivor)
        call_api(survivor.port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
        wait_until(survivor.has_joined, 60, "the survivor joins")
    start_nodes(emptied[:1])
    wait_for_green(survivor.port)

    survivor.process.send_signal(signal.SIGSTOP)
    call_api(emptied[0].port, "PUT", "/_index_template/missed", {"index_patterns": ["missed"]})
    store_events(emptied[0].port, "orders", range(100))
    for node in emptied:
        node.kill()
        shutil.rmtree(node.data_directory)
    survivor.process.send_signal(signal.SIGCONT)
    for node in emptied:
        node.start()
    for node in emptied:
        wait_for_port(node)
    wait_until(lambda: all(node.has_joined() for node in emptied), 20)
    status = count_documents(emptied[0].port, "orders")[0]
    health = send_request(emptied[0].port, "GET", "/_cluster/health")[1].get("status")
    return status in (200, 404), f"without a call for this loss, a count of 100 acknowledged events got {status}; health {health}"


run_case(run_steps)
