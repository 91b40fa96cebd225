"""Promise: `_trust_local_log` revives a cluster, and writes acknowledged afterwards survive any failover.

Steps: five controllers. S, the Raft leader, is cut off, and misses an election and 10 catalog changes. The other four are killed, and three
of them lose their disks. Start those three, and send `_trust_local_log` to S, which has kept running. Write 500 events to a new index.
The fifth controller, R, then returns with its disk. Pause the Raft leader until R leads.
Expected: R moves its files to raft-abandoned-*, and every node serves the events.
Actual: S has recorded no revival, so R keeps the abandoned catalog under the new log, while health is green. Once R leads, the other nodes exit.
--control starts R empty.
This case depends on timing.
"""
import concurrent.futures
import contextlib
import glob
import os
import pathlib
import re
import shutil
import signal
import sys
import time

from common import call_api, count_documents, log_message, send_request, wait_until, write_events
from faults import count_log_lines, get_health, get_raft_leader, list_node_names, run_fault_scenario

IS_CONTROL = "--control" in sys.argv
EVENT_COUNT = 500
MAX_ELECTIONS = 20


def configure_five_controllers(cluster):
    """Founds the cluster again, with every node as a controller."""
    configs = {name: pathlib.Path(cluster.directory, name, "node.yaml") for name in list_node_names(cluster)}
    section = "controllers:\n" + "".join('- name: "{}"\n  address: "127.0.0.1:{}"\n'.format(
        name, re.search(r"transport:\n.*\n  port: (\d+)", config.read_text()).group(1)) for name, config in configs.items())
    cluster.run_command("down")
    cluster.erase_data("home")
    shutil.rmtree(cluster.directory + "/home-store/data")
    for config in configs.values():
        config.write_text(re.sub(r"controllers:\n([- ] .*\n)+", section, config.read_text()))
    cluster.run_command("up")


def run_case(cluster):
    def read_leader():
        return send_request(ports[returning], "GET", "/_cluster/controllers", timeout=8)[1].get("leader")

    def list_exited_nodes():
        return [name for name, port in ports.items() if send_request(port, "GET", "/", timeout=2)[0] == -1]

    def send_signal(node_name, signal_number):
        with contextlib.suppress(ProcessLookupError):
            os.kill(cluster.list_nodes(node_name)[0]["pid"], signal_number)

    configure_five_controllers(cluster)
    ports = {name: cluster.get_port(name) for name in list_node_names(cluster)}
    wait_until(lambda: get_health(ports["home-0"]) == "green", 60, "five controllers are green")
    survivor = get_raft_leader(cluster)
    returning, *emptied = [name for name in ports if name != survivor]
    cluster.run_command("partition", survivor, "home")
    for number in range(10):
        call_api(ports[returning], "PUT", f"/_index_template/missed-{number}", {"index_patterns": [f"missed-{number}"]})
    for name in (returning, *emptied):
        send_signal(name, signal.SIGKILL)
    for name in (returning, *emptied):
        cluster.run_command("kill", name)
    time.sleep(6)
    cluster.run_command("heal")
    for name in (*emptied, returning) if IS_CONTROL else emptied:
        cluster.erase_data(name)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda name: cluster.run_command("start", name), emptied))
    call_api(ports[survivor], "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
    wait_until(lambda: all(send_request(ports[name], "GET", "/_cluster/settings")[0] == 200 for name in emptied), 40, "the nodes join")
    if len(write_events(ports[survivor], "after", range(EVENT_COUNT), timeout=40)) != EVENT_COUNT:
        raise RuntimeError("a write was not acknowledged")
    for number in range(30):
        call_api(ports[survivor], "PUT", f"/_index_template/later-{number}", {"index_patterns": [f"later-{number}"]})

    cluster.run_command("start", returning)
    wait_until(lambda: get_health(ports[survivor]) == "green", 30, "the fifth controller replicates")
    for _ in range(MAX_ELECTIONS):
        wait_until(lambda: read_leader() or list_exited_nodes(), 10)
        leader = read_leader()
        if leader in (returning, None):
            break
        send_signal(leader, signal.SIGSTOP)
        time.sleep(2)
        send_signal(leader, signal.SIGCONT)
    wait_until(list_exited_nodes, 8)
    time.sleep(3)
    exited_nodes = list_exited_nodes()
    log_message("R is", returning, "and the leader", read_leader())
    is_served = not exited_nodes and wait_until(lambda: all(count_documents(port, "after")[1] == EVENT_COUNT for port in ports.values()), 15)
    return not is_served, (
        f"every node serves the {EVENT_COUNT} events: {bool(is_served)}; exited nodes: {exited_nodes}; "
        f"revivals recorded: {count_log_lines(cluster, 'reviving the metadata')}; "
        f"abandoned directories: {len(glob.glob(cluster.directory + '/*/data/raft-abandoned-*'))}")


run_fault_scenario(run_case, 1, 5)
