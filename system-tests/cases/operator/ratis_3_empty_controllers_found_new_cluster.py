"""Promises: a cluster whose majority has lost its Raft files waits for `_trust_local_log`, which revives it.

Steps: five controllers store 100 events. Four lose their disks. One of them starts empty while the survivor S runs. Pause S, start the
other three empty, and resume S. Send `_trust_local_log` to S.
Expected: the empty controllers wait, and the call revives the catalog of S.
Actual: they found a new cluster, which answers 404 with green health. S exits, and the call revives nothing.
--control does not pause S.
"""
import shutil
import signal

from _operations import IS_CONTROL, run_case, start_nodes, store_events, wait_for_green

from common import send_request, wait_until


def run_steps(deployment):
    def start_and_wait_for_ports(started):
        for node in started:
            node.start()
        for node in started:
            wait_until(lambda: send_request(node.port, "GET", "/_cluster/controllers")[0] == 200, 90, f"{node.name} opens its port")

    def get_index_status():
        return send_request(emptied[0].port, "GET", "/orders/_settings", timeout=12)[0]

    nodes = survivor, *emptied = deployment.create_nodes(5, 5)
    start_nodes(nodes)
    store_events(survivor.port, "orders", range(100))
    wait_for_green(survivor.port)
    for node in emptied:
        node.kill()
        shutil.rmtree(node.data_directory)
    start_and_wait_for_ports(emptied[:1])
    if not IS_CONTROL:
        survivor.process.send_signal(signal.SIGSTOP)
    start_and_wait_for_ports(emptied[1:])
    wait_until(emptied[1].has_joined, 10)
    early_status = send_request(emptied[1].port, "GET", "/orders/_count")[0]
    health = send_request(emptied[1].port, "GET", "/_cluster/health")[1].get("status")
    survivor.process.send_signal(signal.SIGCONT)
    send_request(survivor.port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
    is_revived = wait_until(lambda: get_index_status() == 200, 30) is not None
    return early_status == 404 or not is_revived, (
        f"before the call, a count got {early_status} and health was {health}; the call revived the catalog: {is_revived}; "
        f"exit status of the survivor: {survivor.process.poll()}")


run_case(run_steps)
