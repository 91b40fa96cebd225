"""Data directories that return from file copies lack acknowledged writes, and reads claim to be complete.

Promise: While a cluster or a shard may lack acknowledged writes, reads with max_staleness get 503.
Steps: one controller and one data node, without an object store. Copy the running data node's directory, write more, and put the copy in
its place. After the repair, copy both stopped nodes, write more, and put those copies in place.
Expected: 503 in both cases, until the loss is accepted. A node that is moved while it is stopped needs no call.
Actual: 200 without the later events.
--control writes nothing after a copy.
"""
import os
import signal
import subprocess

from _operations import IS_CONTROL, Deployment, Node, copy_directory, run_case, start_nodes, stop_nodes, store_events

from common import call_api, count_documents, wait_until
from faults import skip_case


def save_copy(node: Node) -> None:
    copy_directory(node.data_directory, node.data_directory + ".old")


def start_from_copies(nodes: list[Node]) -> None:
    for node in nodes:
        node.kill()
        copy_directory(node.data_directory + ".old", node.data_directory)
    start_nodes(nodes)


def has_birth_times(directory: str) -> bool:
    return subprocess.run(["stat", "--format=%W", directory], capture_output=True, text=True).stdout.strip() not in ("", "0")


def run_steps(deployment: Deployment) -> tuple[bool, str]:
    if not has_birth_times(deployment.directory):
        skip_case("the file system has no birth times")
    controller = deployment.create_node("home-0", holds_data=False)
    holder = deployment.create_node("home-1", [controller])
    port, later_count, problems = controller.port, 0 if IS_CONTROL else 10, []

    def read_fresh_count() -> tuple[int, int]:
        return count_documents(port, "orders", "max_staleness=5s")[:2]

    def check_restore(description: str, saved_count: int, accept_path: str) -> None:
        wait_until(lambda: read_fresh_count()[0] == 200, 15)
        status, count = read_fresh_count()
        if status == 200 and count < saved_count + later_count:
            problems.append(f"after {description}, a complete read has {count} of {saved_count + later_count} events")
        elif status != 200:
            call_api(port, "POST", accept_path)
            if not wait_until(lambda: read_fresh_count() == (200, saved_count), 60):
                problems.append(f"after {description} and {accept_path}, a read gets {read_fresh_count()}")

    start_nodes([controller, holder])
    store_events(port, "orders", range(10))
    holder.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, holder.process.pid, os.WSTOPPED)
    save_copy(holder)
    holder.process.send_signal(signal.SIGCONT)
    if later_count:
        store_events(port, "orders", range(10, 20))
    start_from_copies([holder])
    check_restore("a copy of the data node", 10, "/orders/_repair?accept_data_loss=true")

    holder.stop()
    save_copy(holder)
    start_from_copies([holder])
    if not wait_until(lambda: read_fresh_count() == (200, 10), 60):
        problems.append(f"after a move of the stopped data node, a read gets {read_fresh_count()}")

    stop_nodes([holder])
    stop_nodes([controller])
    for node in (controller, holder):
        save_copy(node)
    start_nodes([controller, holder])
    if later_count:
        store_events(port, "orders", range(20, 30))
    holder.kill()
    start_from_copies([controller, holder])
    check_restore("a copy of the cluster", 10, "/_failover/accept_loss")
    return bool(problems), "; ".join(problems) or "both restores were detected, and the move needed no call"


run_case(run_steps)
