#!/usr/bin/env python3
"""A controller on an old disk takes no part in Raft until the others have told it where their logs end.

Steps: back up the only controller, grow to three controllers, and write 500 events to a new index. Stop the cluster,
and restore that one disk. Start and restart its node, with all three controllers in its file, and then start the other two.
Expected: the two intact controllers supply the catalog, and every event is readable.
Actual: the restored controller elects itself. The intact nodes register with it and delete their copies of the index.
--control takes the backup after the growth.
"""
import os
import pathlib
import re
import signal
import sys
import time

from common import (
    call_api,
    count_documents,
    log_message,
    send_request,
    wait_until,
    write_events,
)
from faults import get_health, list_node_names, run_fault_scenario


def stop_nodes(cluster):
    """Sends SIGTERM to every node. Unlike `down`, this leaves the link emulator running, which `start` needs."""
    pids = [node["pid"] for node in cluster.list_nodes()]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(os.path.exists(f"/proc/{pid}/cwd") for pid in pids), 60, "the nodes exit")
    cluster.run_command("kill", "home")


def run_steps(cluster):
    names = list_node_names(cluster)
    port = cluster.get_port("home-0")
    paths = {name: pathlib.Path(cluster.directory, name, "node.yaml") for name in names}
    configs = {name: path.read_text() for name, path in paths.items()}

    def configure_controllers(name, controller_count):
        config = configs[name]
        for omitted in names[controller_count:]:
            config = re.sub(f'- name: "{omitted}"\n  address: .*\n', "", config)
        paths[name].write_text(config)

    def count_members():
        controllers = send_request(port, "GET", "/_cluster/controllers")[1].get("controllers", [])
        return sum(controller["member"] and controller["last_log_index"] > 0 for controller in controllers)

    def save_first_disk():
        cluster.run_command("down")
        cluster.save_data("home-0")
        cluster.run_command("up")

    cluster.run_command("down")
    cluster.erase_data("home")
    for name in names:
        configure_controllers(name, 1)
    cluster.run_command("up")
    if "--control" not in sys.argv:
        save_first_disk()
    for controller_count, name in enumerate(names[1:], 2):
        cluster.run_command("kill", name)
        configure_controllers(name, controller_count)
        cluster.run_command("start", name)
        call_api(port, "PUT", f"/_cluster/controllers/{name}")
        wait_until(lambda count=controller_count: count_members() == count, 30, f"{name} is a Raft member")
    for name in names:
        configure_controllers(name, 3)
    if "--control" in sys.argv:
        save_first_disk()
    wait_until(lambda: get_health(port) == "green", 60, "green health with three controllers")
    if len(write_events(port, "orders", range(500), timeout=40)) != 500:
        raise RuntimeError("orders did not acknowledge 500 events")

    stop_nodes(cluster)
    cluster.restore_data("home-0")
    # Each start raises the term of a controller that elects itself.
    cluster.run_command("start", "home-0", check=False)
    cluster.run_command("kill", "home-0")
    cluster.run_command("start", "home-0", check=False)
    # A supervisor restarts the nodes that exit.
    for _ in range(5):
        cluster.run_command("start", "home", check=False)
        time.sleep(2)
        if all(get_health(cluster.get_port(name)) in ("green", "yellow", "red") for name in names):
            break

    def read_counts():
        return {name: count_documents(cluster.get_port(name), "orders")[:2] for name in names}

    wait_until(lambda: set(read_counts().values()) == {(200, 500)}, 20)
    counts = read_counts()
    for name in names:
        log_message(name, count_documents(cluster.get_port(name), "orders"),
                    send_request(cluster.get_port(name), "GET", "/_cluster/health")[1].get("problems"))
    return set(counts.values()) != {(200, 500)}, f"(status, count) by node: {counts}"


run_fault_scenario(run_steps, 1, 3)
