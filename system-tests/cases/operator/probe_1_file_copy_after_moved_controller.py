"""After a controller was moved by file copy, a data node's file copy passes for a restart, and reads claim to be complete.

Promise: A node that was copied while it ran counts as an old disk, and a shard with a majority of such voters is quarantined.
Steps: one controller and one data node. Move the stopped controller by file copy while the data node keeps running, and send accept_loss.
Then copy the running data node's directory, write more, and put the copy in its place.
Expected: a read with max_staleness gets 503. Actual: 200 without the later events.
--control restarts the controller without moving it.
"""
import os
import signal
import subprocess

from _operations import IS_CONTROL, Deployment, copy_directory, run_case, start_nodes, store_events

from common import call_api, count_documents, wait_until
from faults import skip_case


def run_steps(deployment: Deployment) -> tuple[bool, str]:
    if subprocess.run(["stat", "--format=%W", deployment.directory], capture_output=True, text=True).stdout.strip() in ("", "0"):
        skip_case("the file system has no birth times")
    controller = deployment.create_node("home-0", holds_data=False)
    holder = deployment.create_node("home-1", [controller])
    port = controller.port

    def read_fresh_count() -> tuple[int, int]:
        return count_documents(port, "orders", "max_staleness=5s")[:2]

    start_nodes([controller, holder])
    store_events(port, "orders", range(10))
    controller.stop()
    if not IS_CONTROL:
        copy_directory(controller.data_directory, controller.data_directory + ".old")
        copy_directory(controller.data_directory + ".old", controller.data_directory)
    start_nodes([controller])
    if not IS_CONTROL:
        call_api(port, "POST", "/_failover/accept_loss")
    wait_until(lambda: read_fresh_count() == (200, 10), 60, "a complete read after the controller's restart")

    holder.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, holder.process.pid, os.WSTOPPED)
    copy_directory(holder.data_directory, holder.data_directory + ".old")
    holder.process.send_signal(signal.SIGCONT)
    store_events(port, "orders", range(10, 20))
    holder.kill()
    copy_directory(holder.data_directory + ".old", holder.data_directory)
    start_nodes([holder])
    wait_until(lambda: call_api(port, "GET", "/_cluster/health")["status"] == "green" and read_fresh_count()[0] == 200, 20)
    status, count = read_fresh_count()
    health = call_api(port, "GET", "/_cluster/health")["status"]
    return status == 200 and count != 20, f"a read with max_staleness gets {status} with {count} of 20 events, and health is {health}"


run_case(run_steps)
