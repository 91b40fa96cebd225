"""Promise: committed metadata is lost only on an operator's `_trust_local_log?accept_data_loss=true`.

Steps: three controllers. Kill C, take a snapshot of A's disk, and write 100 events to a new index. Kill A and B. A returns from the snapshot,
B with an empty disk, and C as it was.
Expected: the cluster waits until the operator sends the call. Actual: it starts, and the index gets 404.
--pause suspends C in place of killing it. --control leaves A's disk as it was, so the index must have its events after the call.
"""
import os
import shutil
import signal
import sys

from _operations import IS_CONTROL, run_case, start_nodes, store_events, wait_for_green

from common import call_api, count_documents, restore_snapshot, send_request, wait_until


def run_steps(deployment):
    nodes = restored, emptied, lagging = deployment.create_nodes(3, 3)
    start_nodes(nodes)
    wait_for_green(restored.port)
    is_paused = "--pause" in sys.argv
    if is_paused:
        lagging.process.send_signal(signal.SIGSTOP)
    else:
        lagging.kill()
    snapshot_directory = restored.data_directory + ".old"
    restored.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, restored.process.pid, os.WSTOPPED)
    shutil.copytree(restored.data_directory, snapshot_directory)
    restored.process.send_signal(signal.SIGCONT)
    store_events(emptied.port, "orders", range(100))
    restored.kill()
    emptied.kill()
    shutil.rmtree(emptied.data_directory)
    if not IS_CONTROL:
        restore_snapshot(snapshot_directory, restored.data_directory)
    restored.start()
    emptied.start()
    if is_paused:
        lagging.process.send_signal(signal.SIGCONT)
    else:
        lagging.start()
    for node in nodes:
        wait_until(lambda: send_request(node.port, "GET", "/_cluster/controllers")[0] == 200, 90, f"{node.name} opens its port")
    wait_until(lambda: all(node.has_joined() for node in nodes), 20)
    if restored.has_joined():
        status = count_documents(restored.port, "orders")[0]
        return status == 404, f"without _trust_local_log, a count of 100 acknowledged events got {status}"
    call_api(restored.port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
    if not IS_CONTROL:
        # Its log can be longer than the snapshot's.
        call_api(lagging.port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
    if wait_until(lambda: restored.has_joined() and emptied.has_joined(), 90) is None:
        return True, "the cluster did not start after _trust_local_log"
    if IS_CONTROL:
        call_api(restored.port, "POST", "/orders/_repair?accept_data_loss=true")
        wait_until(lambda: count_documents(restored.port, "orders")[:2] == (200, 100), 60, "the index has its events")
    return False, "the cluster waited for _trust_local_log, and then started"


run_case(run_steps)
