"""Promise: `_trust_local_log` accepts the loss of earlier changes only; a later loss needs another call (controller.md).

Steps: as in starts-1, S wins an election after `_trust_local_log`, and is paused and cut off before its first message. R and E create an
index with 100 events. Kill R. Restart E without its Raft files. Resume S. Start R.
Expected: the events are served, at the latest after the call that a `problem` asks for. Actual: R moves its Raft files aside, and the index gets 404.
--control keeps the Raft files of E.
This case depends on timing.
"""
import glob
import shutil
import signal

from _operations import IS_CONTROL, get_count, run_case, start_nodes
from _revivals import TransportProxy, list_controllers, store_events_behind_paused_winner, trust_log

from common import BASE_PORT, log_message, send_request, wait_until


def run_steps(deployment):
    nodes = deployment.create_nodes(3, 3)
    proxies = {node: TransportProxy(node, BASE_PORT + 60 + slot) for slot, node in enumerate(nodes)}
    start_nodes(nodes)
    trusted, returning, voter = store_events_behind_paused_winner(nodes, proxies)
    returning.kill()
    voter.kill()
    if not IS_CONTROL:
        shutil.rmtree(voter.data_directory + "/raft")
    voter.start()
    wait_until(lambda: list_controllers(voter), 60, "E opens its port")
    proxies[trusted].is_blocked = False
    trusted.process.send_signal(signal.SIGCONT)
    returning.start()

    def get_count_status():
        return send_request(returning.port, "GET", "/after/_count", timeout=3)[0]

    wait_until(lambda: get_count_status() in (200, 404), 60)

    def is_trust_requested():
        """Requires an answer from every controller, because the call must go to the most recent log."""
        controllers = list_controllers(trusted)
        return (any("[last_log_term]" in (entry["problem"] or "") for entry in controllers)
                and all(entry["last_log_index"] != 0 for entry in controllers))

    if get_count_status() not in (200, 404) and wait_until(is_trust_requested, 60):
        newest = max(list_controllers(trusted), key=lambda entry: (entry["last_log_term"], entry["last_log_index"]))
        log_message("trusting", newest["name"])
        trust_log(next(node for node in nodes if node.name == newest["name"]))
    wait_until(lambda: get_count_status() == 404 or get_count(returning.port, "after") == 100, 90)
    log_message(*list_controllers(trusted))
    status, count = get_count_status(), get_count(returning.port, "after")
    is_abandoned = bool(glob.glob(returning.data_directory + "/raft-abandoned-*"))
    return count != 100 or is_abandoned, f"status {status}, count {count}; R moved its Raft files aside: {is_abandoned}"


run_case(run_steps)
